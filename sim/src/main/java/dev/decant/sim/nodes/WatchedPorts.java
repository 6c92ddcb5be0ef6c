package dev.decant.sim.nodes;

import dev.decant.protocol.port.BallotStore;
import dev.decant.protocol.port.LatestVersion;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.port.Owed;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.RowStore;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.KeyPage;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.sim.machine.Machine;
import dev.decant.sim.store.Call;
import dev.decant.sim.store.Call.Verb;
import dev.decant.sim.store.CallOutcome;
import dev.decant.store.format.Group;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Stands between a process and its real ports. It tells the checkers of each call, and deals it a {@link CallOutcome}, so that
 * faults can be aimed at a step of a move. The network's own faults know nothing of those.
 */
record WatchedPorts(SimulatedStore store, Machine machine, SimulatedNetwork.Endpoint endpoint, Ports real)
        implements MetadataStore, RowStore {
    private static final long PROMPT_NANOS = 100_000;
    private static final long REFUSAL_NANOS = 20_000_000;

    Ports ports() {
        return new Ports(real.loop(), this, this, real.capacity(), real.wakeup(), real.events(), real.level());
    }

    @Override
    public CompletableFuture<Void> write(MetadataPartition partition, List<MetadataRow> rows) {
        return change(
                new Call(machine, Verb.WRITE, partition.name(), rows),
                () -> real.metadata().write(partition, rows));
    }

    @Override
    public CompletableFuture<Void> erase(MetadataPartition partition, String first, String last, long stamp) {
        return change(
                new Call(machine, Verb.ERASE, partition.name(), List.of(first, last, stamp)),
                () -> real.metadata().erase(partition, first, last, stamp));
    }

    @Override
    public CompletableFuture<List<MetadataRow>> read(MetadataPartition partition, String from, int limit) {
        return play(
                Verb.READ,
                partition.name(),
                () -> real.metadata().read(partition, from, limit).thenApply(store::noteRead));
    }

    @Override
    public CompletableFuture<List<MetadataRow>> poll(MetadataPartition partition, String from, int limit) {
        return play(Verb.READ, partition.name(), () -> real.metadata().poll(partition, from, limit));
    }

    @Override
    public CompletableFuture<Map<String, byte[]>> readViews(int slice, int of) {
        return play(Verb.READ, "views", () -> real.metadata().readViews(slice, of));
    }

    @Override
    public void together(Runnable calls) {
        real.metadata().together(calls);
    }

    @Override
    public OptionalLong siteEpoch() {
        return real.metadata().siteEpoch();
    }

    @Override
    public long missedNanos() {
        return real.metadata().missedNanos();
    }

    @Override
    public CompletableFuture<List<MetadataRow>> settle(MetadataPartition partition, String from, int limit) {
        return play(Verb.SETTLE, partition.name(), () -> real.metadata().settle(partition, from, limit));
    }

    @Override
    public RowStore owing(Owed owed) {
        return new WatchedPorts(
                store,
                machine,
                endpoint,
                new Ports(
                        real.loop(),
                        real.metadata(),
                        real.rows().owing(owed),
                        real.capacity(),
                        real.wakeup(),
                        real.events(),
                        real.level()));
    }

    @Override
    public CompletableFuture<Optional<Row>> read(Storage storage, Key key) {
        return play(
                new Call(machine, Verb.READ, storage, List.of(key.text())),
                () -> real.rows().read(storage, key));
    }

    @Override
    public CompletableFuture<LatestVersion> latest(Storage storage, Key key) {
        return play(
                new Call(machine, Verb.READ, storage, List.of(key.text())),
                () -> real.rows().latest(storage, key));
    }

    @Override
    public CompletableFuture<Void> write(Storage storage, List<Row> rows) {
        return change(
                new Call(machine, Verb.WRITE, storage, rows), () -> real.rows().write(storage, rows));
    }

    @Override
    public CompletableFuture<Void> writeOfRound(Storage storage, Row row, BallotStore.Grant grant) {
        return change(
                new Call(machine, Verb.WRITE, storage, List.of(row)),
                () -> real.rows().writeOfRound(storage, row, grant));
    }

    @Override
    public CompletableFuture<KeyPage> scan(Storage storage, KeySpan span, int limit) {
        return play(Verb.SCAN, storage, () -> real.rows().scan(storage, span, limit));
    }

    @Override
    public CompletableFuture<Optional<List<Row>>> readAll(Storage storage, List<Key> keys, long mostBytes) {
        return play(Verb.SCAN, storage, () -> real.rows().readAll(storage, keys, mostBytes));
    }

    private CompletableFuture<Void> change(Call call, Supplier<CompletableFuture<Void>> make) {
        store.sent(call);
        return play(call, () -> make.get().thenRun(() -> store.stored(call)));
    }

    private <T> CompletableFuture<T> play(Verb verb, Object target, Supplier<CompletableFuture<T>> make) {
        return play(new Call(machine, verb, target, List.of()), make);
    }

    private <T> CompletableFuture<T> play(Call call, Supplier<CompletableFuture<T>> make) {
        CallOutcome outcome = store.outcomeOf(call);
        CompletableFuture<T> result =
                switch (outcome) {
                    case SMOOTH, RAGGED ->
                        call.verb() == Verb.WRITE
                                        && store.random()
                                                .chance(store.faultRates().misses())
                                ? tampered(
                                        make,
                                        requests ->
                                                skimp(requests, store.random().nextInt(Group.FULL_SEATS)))
                                : make.get();
                    case SKIMPED ->
                        call.verb() == Verb.WRITE ? tampered(make, requests -> skimp(requests, 0)) : make.get();
                    case HELD ->
                        cue(go -> store.timeline().after(PROMPT_NANOS, go)).thenCompose(awake -> make.get());
                    case PARKED -> cue(store::park).thenCompose(released -> make.get());
                    case ANSWER_PARKED -> make.get().thenCombine(cue(store::park), (answer, released) -> answer);
                    case REFUSED -> failedAfter(Async.done());
                    case UNANSWERED -> failedAfter(make.get());
                    case GHOST -> failedAfter(tampered(make, this::haunt));
                    case SCATTERED -> failedAfter(tampered(make, this::scatter));
                };
        if (store.trace().wantsEveryCall() || outcome == CallOutcome.GHOST || outcome == CallOutcome.SCATTERED) {
            store.trace().note(machine, () -> "  " + call + " (" + outcome + ")");
        }
        return result;
    }

    private <T> CompletableFuture<T> tampered(
            Supplier<CompletableFuture<T>> make, Consumer<List<SimulatedNetwork.Exchange>> tamper) {
        List<CompletableFuture<T>> made = new ArrayList<>(1);
        tamper.accept(endpoint.catchRequestsOf(() -> made.add(Async.call(make))));
        return made.get(0);
    }

    /** One of three replicas misses the write. A call that begins with any other requests is left alone. */
    private static void skimp(List<SimulatedNetwork.Exchange> requests, int missed) {
        boolean areThree = requests.size() == Group.FULL_SEATS
                && requests.get(2)
                        .call()
                        .head()
                        .replica()
                        .filter(it -> it.seat() == 2)
                        .isPresent();
        for (int i = 0; i < requests.size(); i++) {
            if (areThree && i == missed) {
                requests.get(i).fail("the connection ended");
            } else {
                requests.get(i).send();
            }
        }
    }

    /** Neighbours would soon have what one replica has, so a ghost waits in the network until it surfaces. */
    private void haunt(List<SimulatedNetwork.Exchange> requests) {
        requests.forEach(request -> request.fail("timed out"));
        requests.stream().limit(1).forEach(SimulatedNetwork.Exchange::haunt);
    }

    private void scatter(List<SimulatedNetwork.Exchange> requests) {
        for (SimulatedNetwork.Exchange request : requests) {
            request.fail("timed out");
            if (store.random().chance(0.4)) {
                request.sendLate();
            }
        }
    }

    private <T> CompletableFuture<T> failedAfter(CompletableFuture<?> call) {
        return Async.bestEffort(call)
                .thenCompose(ended ->
                        cue(go -> store.timeline().after(store.random().nextLong(REFUSAL_NANOS), go)))
                .thenApply(waited -> {
                    throw new Unavailable("the store did not answer");
                });
    }

    /** Done, on the process's loop, once the keeper has run what it is given. */
    private CompletableFuture<Void> cue(Consumer<Runnable> keeper) {
        CompletableFuture<Void> cue = new CompletableFuture<>();
        keeper.accept(() -> machine.accept(() -> cue.complete(null)));
        return cue;
    }
}
