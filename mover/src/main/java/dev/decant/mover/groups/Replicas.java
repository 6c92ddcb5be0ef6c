package dev.decant.mover.groups;

import dev.decant.protocol.port.Owed;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.PeriodicTask;
import dev.decant.store.call.Answer;
import dev.decant.store.call.Call;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.format.ReplicaId;
import dev.decant.store.format.Shard;
import dev.decant.store.transfer.Errands;
import dev.decant.store.transfer.MarkReader;
import dev.decant.store.transfer.MarkReader.Mark;
import dev.decant.store.transfer.TransferCalls.Outcome;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Finds replicas for a mover's errands. What it remembers of them only saves time. */
public final class Replicas {
    private final StoreClient store;
    private final MarkReader marks;
    private final Errands errands;
    private final MarkerBaselines baselines;

    /** When each node last did not answer, and when each replica last failed an errand. */
    private final Map<String, Long> silentAt = new HashMap<>();

    private final Map<ReplicaId, Long> failedAt = new HashMap<>();

    /** Since when each of those replicas has failed every errand, while no other was seen to fail in its place. */
    private final Map<ReplicaId, Long> failingSince = new HashMap<>();

    private final Set<String> probed = new HashSet<>();

    public Replicas(StoreClient store) {
        this.store = store;
        this.marks = new MarkReader(store.quorums(), store.limits());
        this.baselines = new MarkerBaselines(store);
        this.errands = new Errands(store.quorums().patient(), store.limits());
    }

    StoreClient store() {
        return store;
    }

    public MarkReader marks() {
        return marks;
    }

    MarkerBaselines baselines() {
        return baselines;
    }

    Errands errands() {
        return errands;
    }

    String site() {
        return store.access().site();
    }

    CompletableFuture<Group> group(long id) {
        return store.directory().group(id);
    }

    /** The site whose replicas of the storage that one uses. All groups of a storage are in the same sites. */
    CompletableFuture<String> hostOf(Storage storage, String site) {
        return anyGroupOf(storage).thenCompose(group -> store.directory().hostOf(group, site));
    }

    /** Whether this site has replicas of the storage. */
    CompletableFuture<Boolean> isHere(Storage storage) {
        return anyGroupOf(storage).thenApply(group -> group.isIn(site()));
    }

    /** Whether all sites that had replicas of the storage are retired. */
    CompletableFuture<Boolean> isGone(Storage storage) {
        return anyGroupOf(storage)
                .thenCompose(group -> store.directory().findHost(group, site()))
                .thenApply(Optional::isEmpty);
    }

    private CompletableFuture<Group> anyGroupOf(Storage storage) {
        return group(Shard.of(storage, 0).group());
    }

    /**
     * Has one of the replicas that serve the shard to this site do the errand.
     *
     * @param turn different turns prefer different replicas
     * @param terms the replicas that have one of these go before all others, unless they keep failing
     */
    <Q extends Record> CompletableFuture<Outcome> atReader(
            Shard shard, int turn, List<Long> terms, Call<Q, Outcome> call, Q request, BooleanSupplier wanted) {
        return atReader(shard, turn, terms, reader -> errands.run(reader, call, request, wanted), wanted);
    }

    CompletableFuture<Outcome> atReader(
            Shard shard,
            int turn,
            List<Long> terms,
            Function<Holder, CompletableFuture<Outcome>> errand,
            BooleanSupplier wanted) {
        if (terms.isEmpty()) {
            return atFirstOf(List.of(), shard, turn, errand, wanted);
        }
        return answering(site(), shard)
                .thenCompose(answers -> atFirstOf(
                        answers.stream()
                                .filter(it -> terms.contains(it.voice().term().tie()))
                                .map(it -> it.from().id())
                                .toList(),
                        shard,
                        turn,
                        errand,
                        wanted));
    }

    /** The same for any work. One shard prefers the same replica each time. */
    public <T> CompletableFuture<T> atReader(
            Shard shard, Function<Holder, CompletableFuture<T>> work, BooleanSupplier wanted) {
        List<T> result = new ArrayList<>();
        return atReader(
                        shard,
                        shard.hashCode(),
                        List.of(),
                        reader -> work.apply(reader).thenAccept(result::add).thenApply(done -> Outcome.DONE),
                        wanted)
                .thenApply(done -> result.get(result.size() - 1));
    }

    /** Fails unless a quorum of the shard shows what the storage owes, as it must for a client's read. */
    public CompletableFuture<?> requireProven(Storage storage, Shard shard, Owed owed) {
        return store.rows()
                .checkedBy(new ProvenReads(this, owed))
                .read(storage, new Key(shard.range().from(), "proof"));
    }

    /** The replica that {@link #atReader} would now ask first. */
    CompletableFuture<Optional<Holder>> likelyReader(Shard shard, int turn) {
        return readersOf(List.of(), shard, turn)
                .thenApply(holders -> holders.stream().findFirst());
    }

    private CompletableFuture<List<Holder>> readersOf(List<ReplicaId> preferred, Shard shard, int turn) {
        return group(shard.group())
                .thenCompose(group -> store.directory().usedBy(group.id(), site()))
                .thenApply(holders -> {
                    askSilent(holders, shard);
                    Collections.rotate(holders, turn);
                    long now = store.loop().nanos();
                    forgetOld(now);
                    holders.sort(Comparator.comparing(this::isSilent)
                            .thenComparing(it -> !preferred.contains(it.id()) || keepsFailing(it))
                            .thenComparingLong(it ->
                                    failedAt.containsKey(it.id()) ? failedAt.get(it.id()) - now : Long.MIN_VALUE));
                    return holders;
                });
    }

    private CompletableFuture<Outcome> atFirstOf(
            List<ReplicaId> preferred,
            Shard shard,
            int turn,
            Function<Holder, CompletableFuture<Outcome>> errand,
            BooleanSupplier wanted) {
        return readersOf(preferred, shard, turn).thenCompose(holders -> {
            return atFirstWithRoom(
                    holders,
                    preferred,
                    shard,
                    reader -> errand.apply(reader).whenComplete((outcome, failure) -> {
                        if (failure != null && wanted.getAsBoolean()) {
                            noteFailure(reader.id(), preferred);
                        } else if (failure == null) {
                            failingSince.remove(reader.id());
                        }
                    }));
        });
    }

    /** A full replica cannot take what its neighbours have, and clients may be waiting to leave it. So the next is asked at once. */
    private CompletableFuture<Outcome> atFirstWithRoom(
            List<Holder> holders,
            List<ReplicaId> preferred,
            Shard shard,
            Function<Holder, CompletableFuture<Outcome>> errand) {
        return firstThatServes(holders, shard)
                .thenCompose(reader -> errand.apply(reader).exceptionallyCompose(failure -> {
                    List<Holder> rest = holders.stream()
                            .dropWhile(it -> !it.id().equals(reader.id()))
                            .skip(1)
                            .filter(it -> preferred.contains(it.id()) || !preferred.contains(reader.id()))
                            .filter(it -> !isSilent(it))
                            .toList();
                    return Unavailable.Reason.of(failure) == Unavailable.Reason.FULL && !rest.isEmpty()
                            ? atFirstWithRoom(rest, preferred, shard, errand)
                            : CompletableFuture.failedFuture(failure);
                }));
    }

    private void noteFailure(ReplicaId reader, List<ReplicaId> preferred) {
        failedAt.put(reader, store.loop().nanos());
        if (preferred.contains(reader)) {
            failingSince.putIfAbsent(reader, store.loop().nanos());
        } else {
            preferred.forEach(failingSince::remove);
        }
    }

    /** No passing failure costs a reader its preference, as another would keep markers that a collection could drop. */
    private boolean keepsFailing(Holder reader) {
        Long since = failingSince.get(reader.id());
        return since != null
                && failedAt.getOrDefault(reader.id(), since) - since
                        > store.limits().callTimeout().multipliedBy(6).toNanos();
    }

    private CompletableFuture<Holder> firstThatServes(List<Holder> holders, Shard shard) {
        if (holders.isEmpty()) {
            // Mostly for its failure, which says what is wrong with each.
            return marks.ofFilled(site(), shard)
                    .thenApply(quorum -> quorum.get(0).from());
        }
        return markOf(holders.get(0), shard)
                .thenCompose(mark ->
                        mark.filter(it -> it.voice().voting() && it.body().isFilled())
                                        .isPresent()
                                ? CompletableFuture.completedFuture(holders.get(0))
                                : firstThatServes(holders.subList(1, holders.size()), shard));
    }

    /** The marks of all the replicas that a site uses and that answer, voting or not. It fails if none does. */
    CompletableFuture<List<Answer<Mark>>> answering(String site, Shard shard) {
        forgetOld(store.loop().nanos());
        return group(shard.group())
                .thenCompose(group -> store.directory().usedBy(group.id(), site).thenCompose(all -> {
                    askSilent(all, shard);
                    List<Holder> likely =
                            all.stream().filter(it -> !isSilent(it)).toList();
                    return Async.map(likely.size() < group.quorum() ? all : likely, holder -> markOf(holder, shard))
                            .thenApply(answers -> {
                                if (answers.stream().allMatch(Optional::isEmpty)) {
                                    throw new Unavailable("an answer from any of the nodes "
                                            + all.stream()
                                                    .map(it -> it.node().name())
                                                    .collect(Collectors.joining(", ")));
                                }
                                return answers.stream()
                                        .flatMap(Optional::stream)
                                        .toList();
                            });
                }));
    }

    /**
     * Has each replica that answers do the work. It may fail at some, if a voting quorum has done it: a replica may answer and yet
     * be unable to work, as when it is full or reaches no neighbour.
     */
    CompletableFuture<Void> atEachAnswering(String site, Shard shard, Function<Holder, CompletableFuture<?>> work) {
        List<Answer<Mark>> done = new ArrayList<>();
        List<Throwable> failures = new ArrayList<>();
        return answering(site, shard)
                .thenCompose(answers -> Async.map(
                        answers,
                        it -> work.apply(it.from())
                                .handle((result, failure) -> failure == null ? done.add(it) : failures.add(failure))))
                .thenCompose(ended -> group(shard.group()))
                .thenCompose(group -> {
                    failures.forEach(it -> PeriodicTask.reportIfBug(store.events(), shard.toString(), it));
                    return failures.isEmpty()
                                    || done.stream()
                                                    .filter(it -> it.voice().voting())
                                                    .count()
                                            >= group.quorum()
                            ? Async.done()
                            : CompletableFuture.failedFuture(failures.get(0));
                });
    }

    private CompletableFuture<Optional<Answer<Mark>>> markOf(Holder holder, Shard shard) {
        return marks.of(holder, shard).handle((answer, failure) -> {
            if (failure == null) {
                heardFrom(holder);
                return Optional.of(answer);
            }
            PeriodicTask.reportIfBug(store.events(), holder.toString(), failure);
            silentAt.put(holder.node().name(), store.loop().nanos());
            store.directory().doubt(shard.group());
            return Optional.empty();
        });
    }

    /** By name, as far as it has noticed. */
    List<String> silentAmong(List<Holder> holders, Shard shard) {
        forgetOld(store.loop().nanos());
        askSilent(holders, shard);
        return holders.stream()
                .filter(this::isSilent)
                .map(it -> it.node().name())
                .toList();
    }

    /** Nobody waits for these answers. They tell when a node is back, and keep one that is paused from being waited for again. */
    private void askSilent(List<Holder> holders, Shard shard) {
        probe(holders.stream().filter(this::isSilent).toList(), shard);
    }

    void probe(List<Holder> holders, Shard shard) {
        for (Holder holder : holders) {
            String node = holder.node().name();
            if (probed.add(node)) {
                Async.detach(markOf(holder, shard).thenRun(() -> probed.remove(node)));
            }
        }
    }

    void heardFrom(Holder holder) {
        silentAt.remove(holder.node().name());
    }

    private boolean isSilent(Holder holder) {
        return silentAt.containsKey(holder.node().name());
    }

    private void forgetOld(long now) {
        long remembered = store.limits().callTimeout().multipliedBy(12).toNanos();
        silentAt.values().removeIf(then -> now - then > remembered);
        failedAt.values().removeIf(then -> now - then > remembered);
        failingSince.keySet().retainAll(failedAt.keySet());
    }

    /** Empty only if a quorum there says that it never had the shard. */
    CompletableFuture<Optional<Answer<Mark>>> holderIn(String site, Shard shard) {
        return marks.ofUnsealed(site, shard)
                .thenCompose(quorum -> filledAmong(quorum).isPresent()
                        ? CompletableFuture.completedFuture(quorum)
                        : answering(site, shard))
                .thenApply(Replicas::filledAmong);
    }

    private static Optional<Answer<Mark>> filledAmong(List<Answer<Mark>> answers) {
        return answers.stream().filter(it -> it.body().isFilled()).findFirst();
    }
}
