package dev.decant.store.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.decant.protocol.Safeguard;
import dev.decant.protocol.catalog.Catalog;
import dev.decant.protocol.catalog.CompactView;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.support.Async;
import dev.decant.store.format.Group;
import dev.decant.store.format.Shard;
import dev.decant.store.format.Tagged;
import dev.decant.store.port.NodePorts;
import dev.decant.store.replica.LocalReplica;
import dev.decant.store.replica.ReplicaSnapshot;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A shared catalog replica's side of {@link Lines#READ_VIEWS}. It works out each table's view once, and gives it to every server for as
 * long as that table's rows stay the same. To leave a table out is always safe, as the server then loads it by itself.
 */
public final class KeptViews {
    private static final int MOST_SLICES = 4096;
    /** An answer then has a few hundred KB, or a few MB if all tables are spread over many groups. */
    private static final int MOST_BYTES_IN_A_SLICE = 4 << 20;

    private static final int MOST_ROWS_OF_A_TABLE = 1000;
    /** A scan seeks past any other partition once it has met so many of its rows. */
    private static final int MOST_OTHER_ROWS = 32;
    /** Only a scan of the whole slice finds new tables. */
    private static final long SCAN_AGAIN_NANOS = Duration.ofSeconds(30).toNanos();
    /** Tables that keep changing are not read again for each of a site's servers. */
    private static final long READ_AGAIN_NANOS = Duration.ofSeconds(1).toNanos();

    /** @param version the replica's latest, from before the snapshot that it was read in */
    private record Kept(long hash, long version, Optional<Lines.View> view) {}

    private static final class Slice {
        Map<Long, Kept> tables = new TreeMap<>();
        CompletableFuture<Void> reading = Async.done();
        Optional<Long> scannedAt = Optional.empty();
        long scannedVersion;
        long readAt;
        List<Lines.View> given = List.of();
        Tagged.@Nullable Encoded encoded;
    }

    private final LocalReplica replica;
    private final NodePorts ports;
    private final String release;
    private final String site;
    private final Shard shard = Shard.ofCatalog(Group.CATALOG);
    private final Map<Integer, Slice> slices = new HashMap<>();
    private int count;

    private KeptViews(LocalReplica replica, NodePorts ports, String release) {
        this.replica = replica;
        this.ports = ports;
        this.release = release;
        this.site = replica.self().site();
    }

    public static void serve(LocalReplica replica, NodePorts ports, String release) {
        replica.handlers().onEncoded(Lines.READ_VIEWS, new KeptViews(replica, ports, release)::answer);
    }

    private CompletableFuture<Tagged.Encoded> answer(String callersSite, Lines.ReadViews asked) {
        // Another release may make another view of the same facts.
        if (!callersSite.equals(site) || !asked.release().equals(release)) {
            throw new Unavailable("it has views only for servers of release " + release + " in " + site);
        }
        if (asked.slice() < 0 || asked.slice() >= asked.of() || asked.of() > MOST_SLICES) {
            throw new Unavailable("there is no slice " + asked.slice() + " of " + asked.of());
        }
        if (asked.of() != count) {
            count = asked.of();
            slices.clear();
        }
        Slice slice = slices.computeIfAbsent(asked.slice(), first -> new Slice());
        if (slice.reading.isDone()) {
            slice.reading = refresh(slice, HashRange.slice(asked.slice(), count));
        }
        // Checked only now, after the call has arrived: a read that it shares may have begun before a write that the
        // caller knows of.
        return slice.reading.thenApply(read -> encoded(slice));
    }

    /** Each of a site's servers asks for the same bytes. */
    private Tagged.Encoded encoded(Slice slice) {
        List<Lines.View> views = slice.tables.values().stream()
                .filter(this::isCurrent)
                .flatMap(it -> it.view.stream())
                .toList();
        if (slice.encoded == null || !views.equals(slice.given)) {
            slice.given = views;
            slice.encoded = new Tagged.Encoded(Tagged.encode(new Lines.Views(views)));
        }
        return slice.encoded;
    }

    private boolean isCurrent(Kept kept) {
        return replica.versionOf(kept.hash) <= kept.version || !Safeguard.KEPT_VIEW_IS_CURRENT.holds();
    }

    private CompletableFuture<Void> refresh(Slice slice, HashRange range) {
        long now = ports.loop().nanos();
        long version = replica.latestVersion();
        boolean scans = slice.scannedAt
                .map(at -> now - at > SCAN_AGAIN_NANOS && version != slice.scannedVersion)
                .orElse(true);
        if (!scans && now - slice.readAt < READ_AGAIN_NANOS) {
            return Async.done();
        }
        if (!scans && slice.tables.values().stream().allMatch(this::isCurrent)) {
            return Async.done();
        }
        Map<Long, Kept> current = new TreeMap<>(slice.tables);
        current.values().removeIf(it -> !isCurrent(it));
        List<HashRange> ranges = scans
                ? List.of(range)
                : slice.tables.keySet().stream()
                        .filter(hash -> !current.containsKey(hash))
                        .map(hash -> new HashRange(hash, hash + 1))
                        .toList();
        return replica.snapshot()
                .thenCompose(snapshot -> ports.workers()
                        .now(() -> new Reading(snapshot, version, current).all(ranges))
                        .whenComplete((read, failure) -> snapshot.close()))
                .thenAccept(tables -> {
                    slice.tables = tables;
                    slice.readAt = ports.loop().nanos();
                    if (scans) {
                        slice.scannedAt = Optional.of(slice.readAt);
                        slice.scannedVersion = version;
                    }
                });
    }

    /** Adds the tables of some ranges to those that are current. It runs beside the loop. */
    private final class Reading {
        private final ReplicaSnapshot snapshot;
        private final long version;
        private final Map<Long, Kept> tables;
        private final MessageDigest digest = sha256();
        /** All of one hash, which partitions share only by rare chance. */
        private final List<Row> rows = new ArrayList<>();

        private long bytes;

        Reading(ReplicaSnapshot snapshot, long version, Map<Long, Kept> current) {
            this.snapshot = snapshot;
            this.version = version;
            this.tables = new TreeMap<>(current);
            current.values().forEach(it -> it.view.ifPresent(view -> bytes += view.bytes()));
        }

        Map<Long, Kept> all(List<HashRange> ranges) {
            for (HashRange range : ranges) {
                for (long from = range.from(); from < range.to(); ) {
                    from = readUntilLongPartition(from, range.to());
                }
            }
            return tables;
        }

        /** Gives the hash at which to go on. */
        private long readUntilLongPartition(long from, long to) {
            long[] next = {to};
            snapshot.scan(shard, Key.first(from), to, row -> {
                if (!rows.isEmpty() && rows.get(0).key().hash() != row.key().hash()) {
                    endPartition();
                }
                rows.add(row);
                if (rows.size() > MOST_OTHER_ROWS && (rows.size() > MOST_ROWS_OF_A_TABLE || table().isEmpty())) {
                    rows.clear();
                    next[0] = row.key().hash() + 1;
                    return false;
                }
                return true;
            });
            if (!rows.isEmpty()) {
                endPartition();
            }
            return next[0];
        }

        private Optional<String> table() {
            return Catalog.tableOf(Lines.partitionOf(rows.get(0).key()));
        }

        private void endPartition() {
            long hash = rows.get(0).key().hash();
            if (!tables.containsKey(hash) && bytes < MOST_BYTES_IN_A_SLICE) {
                table().ifPresent(table -> tables.put(hash, new Kept(hash, version, viewOf(table))));
            }
            rows.clear();
        }

        private Optional<Lines.View> viewOf(String table) {
            String start = Lines.start(Catalog.partitionOf(table).name()).text();
            // A row that ends would change the view by time alone.
            if (!rows.stream()
                    .allMatch(it -> it.key().text().startsWith(start)
                            && it.isIntact()
                            && it.lineEndMicros() == Lines.FOR_EVER)) {
                return Optional.empty();
            }
            List<MetadataRow> facts = Lines.livingAmong(rows);
            try {
                Optional<Lines.View> view = CompactView.of(Catalog.factsOf(table, facts), site)
                        .map(compact -> new Lines.View(table, digestOf(facts), compact));
                bytes += view.map(Lines.View::bytes).orElse(0);
                return view;
            } catch (Unavailable unreadable) {
                // The server's own load says what is wrong.
                return Optional.empty();
            }
        }

        private long digestOf(List<MetadataRow> facts) {
            for (MetadataRow fact : facts) {
                byte[] key = fact.key().getBytes(UTF_8);
                digest.update(ByteBuffer.allocate(2 * Integer.BYTES + Long.BYTES)
                        .putInt(key.length)
                        .putInt(fact.value().length)
                        .putLong(fact.stamp())
                        .array());
                digest.update(key);
                digest.update(fact.value());
            }
            return ByteBuffer.wrap(digest.digest()).getLong();
        }
    }

    private static MessageDigest sha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has it", e);
        }
    }
}
