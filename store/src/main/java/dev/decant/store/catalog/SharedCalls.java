package dev.decant.store.catalog;

import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.Answer;
import dev.decant.store.format.Shard;
import dev.decant.store.format.Tagged;
import dev.decant.store.port.StoreLimits;
import dev.decant.store.quorum.QuorumRows;
import dev.decant.store.quorum.Quorums;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Reads and writes partitions of the catalog at one site's quorum, many in each call. A call costs far more than a partition
 * does, and a mover has thousands of tables under way. Alone, their calls would queue until leases lapse.
 */
final class SharedCalls {
    private static final int MOST_READS = 128;

    /** An answer's further pages are decoded in turns of their own, or a server's requests would wait for all of them. */
    private static final int PAGES_AT_ONCE = 4;

    private record Place(String site, Shard shard) {}

    private record Write(Place place, boolean original) {}

    private final ProtocolLoop loop;
    private final Quorums quorums;
    private final TurnBatches<Place, Lines.Read, List<Answer<Lines.UnreadPages>>> reads;
    private final TurnBatches<Write, List<Row>, Void> writes;

    SharedCalls(ProtocolLoop loop, Quorums quorums, QuorumRows rows, StoreLimits limits) {
        this.loop = loop;
        this.quorums = quorums;
        this.reads = new TurnBatches<>(loop, MOST_READS, this::ask);
        // At most a page, so that sharing never parts the rows of one write.
        this.writes = new TurnBatches<>(
                loop,
                limits.pageBytes(),
                (write, all) -> rows.write(
                        write.place.site,
                        write.place.shard,
                        all.stream().flatMap(List::stream).toList(),
                        write.original));
    }

    void together(Runnable calls) {
        reads.together(() -> writes.together(calls));
    }

    CompletableFuture<Void> write(String site, Shard shard, List<Row> rows, boolean original) {
        long bytes = rows.stream().mapToLong(Row::bytes).sum();
        return writes.add(new Write(new Place(site, shard), original), rows, bytes)
                .thenAccept(written -> {});
    }

    CompletableFuture<List<Answer<Lines.Page>>> read(String site, Lines.Read read) {
        Place place = new Place(site, read.shard());
        // Routines that fall due together read together, and so go on together.
        return reads.share(place, read, 1)
                .thenCompose(share -> share.index() < PAGES_AT_ONCE
                        ? CompletableFuture.completedFuture(share)
                        : Async.whenFree(loop, share))
                .thenCompose(share -> share.result().stream()
                                .allMatch(
                                        it -> share.index() < it.body().pages().size())
                        ? CompletableFuture.completedFuture(pagesAt(share.index(), share.result()))
                        // The answer was full before this read had its turn.
                        : ask(place, List.of(read)).thenApply(quorum -> pagesAt(0, quorum)));
    }

    /** Nearly always the replicas' pages are the same, and are then decoded only once. */
    private static List<Answer<Lines.Page>> pagesAt(int index, List<Answer<Lines.UnreadPages>> answers) {
        byte[] firstBytes = answers.get(0).body().pages().get(index);
        Lines.Page first = Tagged.decode(Lines.Page.class, firstBytes);
        return answers.stream()
                .map(it -> {
                    byte[] bytes = it.body().pages().get(index);
                    return new Answer<>(
                            it.from(),
                            it.voice(),
                            Arrays.equals(bytes, firstBytes) ? first : Tagged.decode(Lines.Page.class, bytes));
                })
                .toList();
    }

    private CompletableFuture<List<Answer<Lines.UnreadPages>>> ask(Place place, List<Lines.Read> all) {
        Lines.Reads request = new Lines.Reads(all);
        long group = place.shard.group();
        return place.site.equals(quorums.peers().site())
                ? quorums.askFew(group, all.get(0).partition().hashCode(), Lines.readInParts(), request, request)
                : quorums.askAll(group, place.site, Lines.readInParts(), request);
    }
}
