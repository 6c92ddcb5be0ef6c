package dev.decant.operations.backup;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.decant.protocol.support.Async;
import dev.decant.store.format.Tagged;
import dev.decant.store.port.Bucket;
import dev.decant.store.port.Buckets;
import dev.decant.store.port.DamagedObject;
import dev.decant.store.port.Digests;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The objects of backups in one bucket. Several clusters may use one bucket, and even one backup's name: each deletes only its own.
 *
 * <pre>
 * backups/BACKUP/points/ID.ENDED.RUN.CLUSTER.SERIAL.DIGEST  a {@link PointManifest}. It is written last
 * backups/BACKUP/chains/CLUSTER/CHAIN/DIGEST                a {@link ChainManifest}, or a file of rows
 * backups/BACKUP/chains/CLUSTER/CHAIN/spoiled               the chain has a damaged object, so no later point goes on with it
 * </pre>
 */
record BackupShelf(Bucket bucket, Buckets.Compressor compressor) {
    static final String SPOILED = "spoiled";

    /** A point of a million tables has less. */
    private static final int MOST_MANIFEST_BYTES = 256 << 20;

    private static final Pattern POINT = Pattern.compile(
            ".*/([0-9a-z-]+)\\.([0-9a-f]{16})\\.([0-9a-f]{16})\\.([0-9a-f]{16})(?:\\.([0-9a-f]{16}))?\\.[0-9a-f]{64}");
    private static final HexFormat HEX = HexFormat.of();

    /**
     * What the name of a point's manifest says.
     *
     * @param runMicros when the run that wrote it began. Two movers may each write a manifest of one point, and both are right
     * @param serial counts the backup's points. Zero, and not in the name, before format level 7
     */
    record Point(String name, String id, long endedMicros, long runMicros, long cluster, long serial) {
        static Optional<Point> named(String name) {
            Matcher parts = POINT.matcher(name);
            return parts.matches()
                    ? Optional.of(new Point(
                            name,
                            parts.group(1),
                            HexFormat.fromHexDigitsToLong(parts.group(2)),
                            HexFormat.fromHexDigitsToLong(parts.group(3)),
                            HexFormat.fromHexDigitsToLong(parts.group(4)),
                            parts.group(5) == null ? 0 : HexFormat.fromHexDigitsToLong(parts.group(5))))
                    : Optional.empty();
        }
    }

    record Written(String name, int bytes) {}

    static BackupShelf in(Buckets buckets, String bucket) {
        return new BackupShelf(buckets.named(bucket), buckets.compressor());
    }

    static String pointsOf(String backup) {
        return "backups/" + backup + "/points/";
    }

    static String probeOf(String backup) {
        return "backups/" + backup + "/probe.";
    }

    static String chainsOf(String backup, long cluster) {
        return "backups/" + backup + "/chains/" + HEX.toHexDigits(cluster) + "/";
    }

    /** Of all clusters. */
    CompletableFuture<List<Point>> points(String backup) {
        return bucket.list(pointsOf(backup))
                .thenApply(all -> all.stream()
                        .flatMap(it -> Point.named(pointsOf(backup) + it.name()).stream())
                        .toList());
    }

    CompletableFuture<Written> put(
            BackupJob point, long endedMicros, long runMicros, long serial, PointManifest manifest) {
        return put(
                pointsOf(point.subject())
                        + String.join(
                                ".",
                                point.id(),
                                HEX.toHexDigits(endedMicros),
                                HEX.toHexDigits(runMicros),
                                HEX.toHexDigits(manifest.cluster()),
                                serial == 0 ? "" : HEX.toHexDigits(serial) + "."),
                manifest);
    }

    /** The object's name is that start, and then its digest. */
    CompletableFuture<Written> put(String start, Record manifest) {
        byte[] plain = Tagged.encode(manifest);
        byte[] shrunk = compressor.shrink(plain);
        byte[] bytes = ByteBuffer.allocate(Integer.BYTES + shrunk.length)
                .putInt(plain.length)
                .put(shrunk)
                .array();
        String name = start + Digests.of(bytes);
        return bucket.put(name, bytes).thenApply(put -> new Written(name, bytes.length));
    }

    /** Fails with a {@link DamagedObject} unless it is there as it was put. */
    <T extends Record> CompletableFuture<T> read(String name, Class<T> type) {
        return bucket.get(name, 0, MOST_MANIFEST_BYTES).thenApply(got -> {
            byte[] bytes = Digests.check(name, got);
            return Tagged.decode(
                    type,
                    compressor.expand(
                            Arrays.copyOfRange(bytes, Integer.BYTES, bytes.length),
                            ByteBuffer.wrap(bytes).getInt()));
        });
    }

    CompletableFuture<ChainManifest> read(PointManifest.Entry table) {
        return read(table.chain() + table.manifest(), ChainManifest.class);
    }

    /** For work on a chain's objects. If that meets a damaged one, the chain is marked before the work fails. */
    <T> CompletableFuture<T> reading(PointManifest.Entry table, CompletableFuture<T> work) {
        return work.exceptionallyCompose(failure -> (Async.cause(failure) instanceof DamagedObject
                        ? Async.bestEffort(bucket.put(table.chain() + SPOILED, new byte[1]))
                        : Async.done())
                .thenCompose(marked -> failedFuture(failure)));
    }
}
