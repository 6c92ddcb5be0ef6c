package dev.decant.store.catalog;

import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.store.archive.ArchiveNames;
import dev.decant.store.port.Bucket;
import dev.decant.store.port.StoreLimits;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Tells whether another cluster of the same id uses a bucket, as one does that was started from copies of the disks. Either would delete
 * objects that the other still needs.
 *
 * <p>Movers keep putting <em>marks</em> into the bucket, and record each in the catalog first. So a mark that the catalog lacks was put after
 * these disks were copied, or by a cluster that runs on copies of them. Restarts, new machines and late puts leave no such mark.
 *
 * <p>A cluster that was restored from old disks finds its own last marks foreign. Nothing but an operator can tell that from a clone whose
 * original is down, so Decant never deletes a foreign mark, and deletes nothing else while there is one.
 *
 * <pre>
 * marks/CLUSTER/SITE/WRITER-COUNT      in the bucket
 * bucket-marks, the row WRITER         in the catalog. Its stamp is the last COUNT
 * </pre>
 */
public final class BucketMarks {
    private static final MetadataPartition WRITERS = MetadataPartition.everywhere("bucket-marks");
    private static final Pattern MARK = Pattern.compile("([0-9a-f]{16})-([0-7][0-9a-f]{15})");
    private static final HexFormat HEX = HexFormat.of();
    private static final int AT_ONCE = 4;

    /** The original puts its next mark within one round, and the others are for a slow bucket. */
    private static final int ROUNDS_TO_WAIT = 3;

    /** In a bucket with versioning, each listing would else have to pass over all the marks that there have ever been. */
    private static final int ROUNDS_FOR_VERSIONS = 30;

    /** The names of a site's marks in one bucket. */
    public record Found(String folder, List<String> own, List<String> foreign) {
        /** Why nothing may be deleted from the bucket. */
        public Optional<String> objection() {
            return foreign.stream()
                    .findFirst()
                    .map(it ->
                            ("the bucket has the mark %s, which this cluster has no record of, so nothing is deleted there. Either a"
                                            + " cluster runs on copies of the same disks, or this one was restored from old disks. Once no other"
                                            + " uses this bucket, delete its folder %s")
                                    .formatted(it, folder));
        }
    }

    private final ProtocolLoop loop;
    private final MetadataStore catalog;
    private final long trustedAt;

    /** At the start of a process. */
    public BucketMarks(ProtocolLoop loop, MetadataStore catalog, StoreLimits limits) {
        this.loop = loop;
        this.catalog = catalog;
        this.trustedAt =
                loop.nanos() + ROUNDS_TO_WAIT * limits.bucketMarkEvery().toNanos();
    }

    /** Until then, this process's disks may be copies so fresh that their original has put no mark since. */
    public boolean hasWaitedForOthers() {
        return loop.nanos() - trustedAt >= 0;
    }

    /** Before anything is deleted. Fails with {@link Unavailable} if another cluster may need it. */
    public CompletableFuture<Void> requireNoOther(Bucket bucket, long cluster, String site) {
        if (!hasWaitedForOthers()) {
            return CompletableFuture.failedFuture(
                    new Unavailable("it has just started, and first looks whether another cluster uses the bucket"));
        }
        return find(bucket, cluster, site)
                .thenAccept(found -> found.objection().ifPresent(why -> {
                    throw new Unavailable(why);
                }));
    }

    /** The bucket is listed first, or a mark that was put in between would seem foreign. */
    public CompletableFuture<Found> find(Bucket bucket, long cluster, String site) {
        String folder = "marks/" + ArchiveNames.pathOf(cluster, site);
        Found found = new Found(folder, new ArrayList<>(), new ArrayList<>());
        // Keys that may not delete leave thousands of marks of one writer.
        Map<String, CompletableFuture<Long>> counts = new HashMap<>();
        return bucket.list(folder)
                .thenCompose(listed -> Async.forEach(listed, AT_ONCE, it -> {
                    Matcher mark = MARK.matcher(it.name());
                    return !mark.matches()
                            ? Async.done()
                            : counts.computeIfAbsent(mark.group(1), this::recordedCount)
                                    .thenApply(recorded -> recorded >= HexFormat.fromHexDigitsToLong(mark.group(2)))
                                    .thenAccept(isOwn -> (isOwn ? found.own : found.foreign).add(it.name()));
                }))
                .thenApply(sorted -> found);
    }

    private CompletableFuture<Long> recordedCount(String writer) {
        return MetadataReads.line((from, limit) -> catalog.read(WRITERS, from, limit), writer)
                .thenApply(row -> row.map(MetadataRow::stamp).orElse(0L));
    }

    /**
     * Puts a new mark, and only then deletes those that were found, so that the bucket always has one. The writer's last mark stays for
     * one more round, as a listing that runs beside this could miss both the new and the deleted ones.
     *
     * @param writer random for each run of a process, and kept on no disk
     * @param count greater at each call
     */
    public CompletableFuture<Void> renew(Bucket bucket, Found found, long writer, long count) {
        return catalog.write(WRITERS, List.of(new MetadataRow(HEX.toHexDigits(writer), count, new byte[0])))
                .thenCompose(recorded -> bucket.put(found.folder + nameOf(writer, count), new byte[1]))
                .thenCompose(put -> Async.forEach(
                        found.own.stream()
                                .filter(it -> !it.equals(nameOf(writer, count - 1)))
                                .toList(),
                        AT_ONCE,
                        it -> bucket.delete(found.folder + it)))
                .thenCompose(deleted ->
                        count % ROUNDS_FOR_VERSIONS == 0 ? bucket.deleteOldVersions(found.folder) : Async.done());
    }

    private static String nameOf(long writer, long count) {
        return HEX.toHexDigits(writer) + "-" + HEX.toHexDigits(count);
    }
}
