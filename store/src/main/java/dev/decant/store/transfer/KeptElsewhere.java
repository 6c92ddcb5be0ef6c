package dev.decant.store.transfer;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.decant.protocol.level.FormatLevel;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.port.WorkPriority;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.RowHead;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.Answer;
import dev.decant.store.format.Holder;
import dev.decant.store.format.Shard;
import dev.decant.store.replica.LocalReplica;
import dev.decant.store.replica.RemainsSnapshot;
import dev.decant.store.replica.ReplicaSnapshot;
import dev.decant.store.transfer.ErasureCalls.AskKept;
import dev.decant.store.transfer.ErasureCalls.Kept;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Keeps erased documents on the one disk that has brought them back. If a group has lost all its other disks, no replica knows of the
 * purge, and all copy that disk. Each would then keep its folder aside for the same documents. So before it does, a replica asks the
 * others: what one of them has in {@code aside/} needs no second folder, and an older folder that has it takes its turn first.
 *
 * <p>A wrong clock only changes which node keeps the folder. A replica that is silent may be gone for good, so it is not waited for.
 */
final class KeptElsewhere {
    private final Workbench bench;
    private final LocalReplica run;

    KeptElsewhere(Workbench bench) {
        this.bench = bench;
        this.run = bench.run();
    }

    /** The shard is read first, as a purge keeps the folder before it deletes the rows. */
    void serve() {
        Optional<WorkPriority> pace = Optional.of(WorkPriority.HANDOVER);
        run.handlers()
                .on(
                        ErasureCalls.KEPT,
                        (site, ask) -> bench.read(pace, snapshot -> foundIn(snapshot, ask))
                                .thenCompose(unpurged -> run.remainsNow()
                                        .thenCompose(folders -> bench.work(
                                                pace,
                                                () -> folders.stream()
                                                        .flatMap(it -> scannedIn(it, ask).stream())
                                                        .toList()))
                                        .thenApply(aside -> new Kept(aside, unpurged, run.bornMicros()))));
    }

    private static List<Key> foundIn(ReplicaSnapshot snapshot, AskKept ask) {
        return ask.documents().stream()
                .filter(head -> snapshot.get(ask.shard(), head.key())
                        .filter(it -> it.isIntact() && it.head().covers(head))
                        .isPresent())
                .map(RowHead::key)
                .toList();
    }

    /** A folder in {@code aside/} is read file by file, so one scan costs about as much as one key. */
    private static List<Key> scannedIn(RemainsSnapshot folder, AskKept ask) {
        NavigableMap<Key, RowHead> wanted = new TreeMap<>();
        ask.documents().forEach(it -> wanted.put(it.key(), it));
        List<Key> found = new ArrayList<>();
        if (!wanted.isEmpty()) {
            folder.scan(ask.shard(), wanted.firstKey(), wanted.lastKey().hash() + 1, row -> {
                RowHead head = wanted.get(row.key());
                if (head != null && row.head().covers(head)) {
                    found.add(row.key());
                }
                return true;
            });
        }
        return found;
    }

    /** Whether this replica has to keep its folder for any of these documents. It fails while that is another replica's turn. */
    CompletableFuture<Boolean> isLastToHave(Shard shard, List<Row> documents) {
        if (!bench.quorums().level().hasReached(FormatLevel.V5)
                || !documents.stream().allMatch(Row::isIntact)) {
            return completedFuture(true);
        }
        return askOthers(new AskKept(shard, documents.stream().map(Row::head).toList()))
                .thenApply(answers -> {
                    Set<Key> left =
                            new HashSet<>(documents.stream().map(Row::key).toList());
                    answers.forEach(it -> it.body().aside().forEach(left::remove));
                    for (Answer<Kept> answer : answers) {
                        if (isOlder(answer) && answer.body().unpurged().stream().anyMatch(left::contains)) {
                            throw new Unavailable(answer.from() + " to be purged first, as its folder is older");
                        }
                    }
                    return !left.isEmpty();
                });
    }

    /** No two are of one age, or they could wait for each other. */
    private boolean isOlder(Answer<Kept> other) {
        int order = Long.compare(other.body().bornMicros(), run.bornMicros());
        return order != 0 ? order < 0 : other.from().id().compareTo(run.self().id()) < 0;
    }

    /** A replica that has lost its seat is asked by nobody, so it waits for nobody either. */
    private CompletableFuture<List<Answer<Kept>>> askOthers(AskKept ask) {
        List<Answer<Kept>> answers = new ArrayList<>();
        return bench.quorums()
                .groups()
                .group(ask.shard().group())
                .thenCompose(group -> {
                    List<Holder> holders = Stream.concat(Stream.of(bench.site()), run.roster().otherSites().stream())
                            .flatMap(site -> group.candidatesIn(site).stream())
                            .toList();
                    boolean hasSeat = holders.stream().anyMatch(this::isSelf);
                    return Async.map(
                            holders.stream()
                                    .filter(it -> hasSeat && !isSelf(it))
                                    .toList(),
                            holder -> Async.bestEffort(bench.quorums()
                                    .patient()
                                    .call(
                                            holder,
                                            ErasureCalls.KEPT,
                                            ask,
                                            bench.limits().callTimeout())
                                    .thenAccept(answers::add)));
                })
                .thenApply(asked -> answers);
    }

    private boolean isSelf(Holder holder) {
        return holder.id().equals(run.self().id());
    }
}
