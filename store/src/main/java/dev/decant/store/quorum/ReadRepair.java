package dev.decant.store.quorum;

import dev.decant.protocol.Safeguard;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.NewestRows;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.RowHead;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.Answer;
import dev.decant.store.call.Call;
import dev.decant.store.call.ReplicaCalls;
import dev.decant.store.call.ReplicaCalls.Found;
import dev.decant.store.format.Shard;
import dev.decant.store.port.StoreLimits;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Makes one answer of a quorum's. If they differ, it fetches the newer rows, and puts them on a quorum before it gives them. */
record ReadRepair(ProtocolLoop loop, Quorums quorums, StoreLimits limits, QuorumRows rows) {
    CompletableFuture<Found> reconcile(Shard shard, List<Key> keys, List<Answer<Found>> quorum, int mostRowBytes) {
        return reconcile(
                shard,
                quorum,
                false,
                mostRowBytes,
                ReplicaCalls.READ,
                new ReplicaCalls.Read(shard, keys, false, mostRowBytes));
    }

    /**
     * Once two disks are full, every write fails, and lands on the third alone. No quorum can be given such a row, so the read is made
     * again without each of its two replicas in turn. A failure that took long was none of that, and is not waited for twice more.
     */
    <Q extends Record> CompletableFuture<Found> reconcile(
            Shard shard,
            List<Answer<Found>> quorum,
            boolean descending,
            int mostRowBytes,
            Call<Q, Found> call,
            Q request) {
        Optional<Found> agreed = agreed(quorum);
        if (agreed.isPresent()) {
            return CompletableFuture.completedFuture(agreed.get());
        }
        long began = loop.nanos();
        CompletableFuture<Found> found = merge(shard, quorum, descending, mostRowBytes);
        for (Answer<Found> leftOut : quorum.size() > 1 ? quorum : List.<Answer<Found>>of()) {
            found = found.exceptionallyCompose(failure -> Async.cause(failure) instanceof Unavailable
                            && loop.nanos() - began < limits.probeEvery().toNanos()
                    ? quorums.askAllBut(leftOut.from(), Async.cause(failure), call, request)
                            .thenCompose(others -> merge(shard, others, descending, mostRowBytes))
                    : CompletableFuture.failedFuture(failure));
        }
        return found;
    }

    /** Nearly always one replica has given the rows, and the other their very heads. Nothing then needs merging. */
    private static Optional<Found> agreed(List<Answer<Found>> quorum) {
        if (quorum.size() != 2) {
            return Optional.empty();
        }
        int full = quorum.get(0).body().heads().isEmpty() ? 0 : 1;
        Found ofRows = quorum.get(full).body();
        Found ofHeads = quorum.get(1 - full).body();
        if (!ofRows.heads().isEmpty()
                || !ofHeads.rows().isEmpty()
                || ofRows.rows().size() != ofHeads.heads().size()
                || ofRows.next().isPresent()
                || ofHeads.next().isPresent()
                || tooLargeBytes(quorum) > 0) {
            return Optional.empty();
        }
        for (int i = 0; i < ofRows.rows().size(); i++) {
            if (!ofRows.rows().get(i).head().equals(ofHeads.heads().get(i))) {
                return Optional.empty();
            }
        }
        return Optional.of(new Found(ofRows.rows(), List.of(), Optional.empty()));
    }

    /** A page that ascends ends before its next key, and one that descends ends with it. */
    private static Predicate<Key> pageUpTo(Optional<Key> next, boolean descending) {
        return key -> next.isEmpty() || (key.compareTo(next.get()) < 0) != descending;
    }

    /**
     * Merges the answers up to where the shorter ends, or to where a page of the rows that they showed only heads of does.
     *
     * @param mostRowBytes 0, unless the answers are about one key. A larger row of that is not fetched, and only its size is given
     */
    private CompletableFuture<Found> merge(
            Shard shard, List<Answer<Found>> quorum, boolean descending, int mostRowBytes) {
        if (tooLargeBytes(quorum) > 0) {
            return onlySize(quorum);
        }
        Comparator<Key> order = descending ? Comparator.reverseOrder() : Comparator.naturalOrder();
        Optional<Key> next =
                quorum.stream().flatMap(it -> it.body().next().stream()).min(order);
        Predicate<Key> isInPage = pageUpTo(next, descending);
        NewestRows merged = new NewestRows(order);
        List<List<RowHead>> held = new ArrayList<>(quorum.size());
        for (Answer<Found> answer : quorum) {
            List<RowHead> heads = new ArrayList<>();
            for (Row row : answer.body().rows()) {
                if (isInPage.test(row.key())) {
                    merged.add(row);
                    heads.add(row.head());
                }
            }
            for (RowHead head : answer.body().heads()) {
                if (isInPage.test(head.key())) {
                    heads.add(head);
                }
            }
            held.add(heads);
        }
        if (held.get(0).equals(held.get(held.size() - 1))
                && merged.size() == held.get(0).size()) {
            return CompletableFuture.completedFuture(new Found(merged.rows(), List.of(), next));
        }
        List<Key> lacking = held.stream()
                .flatMap(List::stream)
                .filter(head -> !merged.covers(head))
                .map(RowHead::key)
                .distinct()
                .sorted(order)
                .toList();
        return fetch(shard, quorum.get(0).from().site(), lacking, mostRowBytes).thenCompose(fetched -> {
            if (tooLargeBytes(fetched) > 0) {
                return onlySize(fetched);
            }
            fetched.forEach(answer -> answer.body().rows().forEach(merged::add));
            // That was a quorum too. What it has not shown was neither acknowledged nor read.
            int count = fetched.stream()
                    .flatMap(it -> it.body().next().stream())
                    .mapToInt(lacking::indexOf)
                    .min()
                    .orElse(lacking.size());
            Optional<Key> end =
                    count == lacking.size() ? next : Optional.of(lacking.get(descending ? count - 1 : count));
            merged.keepOnly(pageUpTo(end, descending));
            return writeBack(shard, quorum, held, merged.rows())
                    .thenApply(written -> new Found(merged.rows(), List.of(), end));
        });
    }

    private static int tooLargeBytes(List<Answer<Found>> quorum) {
        int bytes = 0;
        for (Answer<Found> answer : quorum) {
            bytes = Math.max(bytes, answer.body().tooLargeBytes());
        }
        return bytes;
    }

    private static CompletableFuture<Found> onlySize(List<Answer<Found>> quorum) {
        return CompletableFuture.completedFuture(
                new Found(List.of(), List.of(), Optional.empty(), tooLargeBytes(quorum)));
    }

    /** Gets the rows of the first keys, at least one. All are asked, so that the read does not hang on a replica that has just stopped. */
    private CompletableFuture<List<Answer<Found>>> fetch(Shard shard, String site, List<Key> keys, int mostRowBytes) {
        return keys.isEmpty()
                ? CompletableFuture.completedFuture(List.of())
                : quorums.askAll(
                        shard.group(),
                        site,
                        ReplicaCalls.READ,
                        new ReplicaCalls.Read(shard, keys, false, mostRowBytes));
    }

    /** Were a row answered while only one replica has it, a later read at the other two would take it back. */
    private CompletableFuture<Void> writeBack(
            Shard shard, List<Answer<Found>> quorum, List<List<RowHead>> held, List<Row> merged) {
        Set<RowHead> onBoth = new HashSet<>(held.get(0));
        onBoth.retainAll(new HashSet<>(held.get(held.size() - 1)));
        List<Row> lacking =
                merged.stream().filter(row -> !onBoth.contains(row.head())).toList();
        return Safeguard.WRITE_BACK.holds()
                ? new SecondedRows(quorums.peers(), limits)
                        .give(shard, quorum, lacking)
                        .thenCompose(rest -> rows.write(quorums.peers().site(), shard, rest, false))
                : Async.done();
    }
}
