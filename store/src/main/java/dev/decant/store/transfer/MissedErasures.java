package dev.decant.store.transfer;

import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.PeriodicTask;
import dev.decant.store.call.Call;
import dev.decant.store.format.Group;
import dev.decant.store.format.Shard;
import dev.decant.store.format.ShardState;
import dev.decant.store.replica.LocalReplica;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** A disk that was put back has what has been erased since. So each run of a replica asks the others once, and erases what they have. */
final class MissedErasures {
    private final Workbench bench;
    private final LocalReplica run;
    private final PeriodicTask rounds;
    private final Map<Shard, Long> due = new TreeMap<>();
    private boolean hasAsked;

    MissedErasures(Workbench bench) {
        this.bench = bench;
        this.run = bench.run();
        this.rounds = new PeriodicTask(
                bench.ports().loop(), bench.ports().events(), bench.limits()::streamSilence, this::round);
    }

    /** Not at once, as a node that starts has more pressing calls to make. */
    void start() {
        bench.ports().loop().after(bench.limits().streamSilence(), rounds::start);
    }

    private CompletableFuture<Void> round() {
        due.entrySet().removeIf(it -> run.shard(it.getKey()).wipedUpTo() >= it.getValue());
        if (!run.isOpen() || (hasAsked && due.isEmpty())) {
            rounds.stop();
            return Async.done();
        }
        if (!hasAsked) {
            return run.voice().voting() ? ask().thenRun(() -> hasAsked = true) : Async.done();
        }
        // A mover has the others purged first, which carries from them.
        Map<Long, List<Shard>> ready = due.keySet().stream()
                .filter(it -> Group.isOfBallots(it.group()) || run.shard(it).state() == ShardState.PURGED)
                .collect(Collectors.groupingBy(it -> due.getOrDefault(it, 0L), TreeMap::new, Collectors.toList()));
        return Async.forEach(
                List.copyOf(ready.entrySet()), ready.size(), it -> run.traces().erase(it.getValue(), it.getKey()));
    }

    private CompletableFuture<?> ask() {
        return bench.quorums()
                .groups()
                .group(run.self().id().group())
                .thenCompose(group -> Async.map(group.sites(), site -> {
                    CompletableFuture<Void> heard = bench.quorums()
                            .askAll(group.id(), site, ErasureCalls.WIPED, Call.NOTHING)
                            .thenAccept(quorum -> quorum.forEach(answer ->
                                    answer.body().shards().forEach(it -> due.merge(it.shard(), it.upTo(), Math::max))));
                    return site.equals(bench.site()) ? heard : Async.bestEffort(heard);
                }));
    }
}
