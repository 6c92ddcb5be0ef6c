package dev.decant.upgrade.cql;

import static java.util.Objects.requireNonNull;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.data.ByteUtils;
import dev.decant.protocol.port.MetadataRow;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The catalog on Cassandra, for the command that upgrades: one {@code lines} table for all sites, and one for each. A <em>shelf</em>
 * is a partition of such a table. Every method blocks, and fails with {@link Unavailable} unless every replica answers.
 */
public final class OldCatalog implements AutoCloseable {
    private static final String FORMAT = "Decant catalog, format 2";

    /** A process of the earlier release that starts quotes this in its log. */
    private static final String UPGRADED = "Shut by decant upgrade: run release 0.3.0 or later";

    static final String KEY = "key";
    static final String KEY_WHEN_SHUT = "key_before_upgrade";
    private static final int PAGE_LINES = 256;

    /** @param keep what is left of its life, or zero */
    public record Line(String partition, MetadataRow row, Duration keep) {}

    private final RingTool ring;

    public OldCatalog(RingsConfig config) {
        ring = new RingTool(config, config.catalogRing());
    }

    /** The table that all sites share. */
    public Part shared() {
        return new Part(Keyspaces.CATALOG);
    }

    public Part of(String site) {
        return new Part(Keyspaces.catalogOf(site));
    }

    /** @throws IllegalStateException unless there is a catalog of the format of 8daf97dd */
    public void requireFormat() {
        String comment = shared().comment();
        if (!comment.equals(FORMAT) && !comment.equals(UPGRADED)) {
            throw new IllegalStateException(
                    "the catalog is marked \"%s\", and the upgrade reads only \"%s\"".formatted(comment, FORMAT));
        }
    }

    /**
     * From now on no statement of the earlier release can run on the catalog, as each names the column that this renames. So its
     * servers can renew no lease, check no token, and take no command. No row is deleted. It may be repeated.
     */
    public void shut(List<String> sites) {
        sites.forEach(site -> of(site).shut());
        shared().shut();
        ring.requireAgreement(sites::contains);
    }

    public boolean isShut() {
        return shared().comment().equals(UPGRADED);
    }

    @Override
    public void close() {
        ring.close();
    }

    static MetadataRow rowOf(Row found) {
        return new MetadataRow(
                requireNonNull(found.getString(0)),
                found.getLong(1),
                ByteUtils.getArray(requireNonNull(found.getByteBuffer(2))));
    }

    /** One {@code lines} table. */
    public final class Part {
        private final String keyspace;

        private Part(String keyspace) {
            this.keyspace = keyspace;
        }

        public List<String> shelves() {
            List<String> shelves = new ArrayList<>();
            ring.forEach(
                    atEveryReplica("SELECT DISTINCT shelf FROM %s.lines"), found -> shelves.add(found.getString(0)));
            return shelves;
        }

        /** In the order of partitions and keys. */
        public void forEach(String shelf, Consumer<Line> visitor) {
            ring.forEach(
                    atEveryReplica(
                            "SELECT " + keyColumn()
                                    + ", writetime(value), value, sheet, ttl(value) FROM %s.lines WHERE shelf = ?",
                            shelf),
                    found -> visitor.accept(new Line(
                            requireNonNull(found.getString(3)), rowOf(found), Duration.ofSeconds(found.getInt(4)))));
        }

        /** Of a partition that has its shelf to itself. */
        public List<MetadataRow> read(String partition) {
            List<MetadataRow> rows = new ArrayList<>();
            forEach(partition, line -> rows.add(line.row));
            return rows;
        }

        public void write(String partition, MetadataRow row) {
            ring.run(update(partition, row));
        }

        public void writeAtQuorum(String partition, MetadataRow row) {
            ring.run(update(partition, row).setConsistencyLevel(ConsistencyLevel.QUORUM));
        }

        private SimpleStatement update(String partition, MetadataRow row) {
            return atEveryReplica(
                    "UPDATE %s.lines USING TIMESTAMP ? SET value = ? WHERE shelf = ? AND sheet = ? AND key = ?",
                    row.stamp(), ByteBuffer.wrap(row.value()), partition, partition, row.key());
        }

        public void erase(String partition, MetadataRow row) {
            ring.run(atEveryReplica(
                    "DELETE FROM %s.lines USING TIMESTAMP ? WHERE shelf = ? AND sheet = ? AND key = ?",
                    row.stamp(), partition, partition, row.key()));
        }

        private void shut() {
            if (!comment().equals(UPGRADED)) {
                ring.alter("ALTER TABLE %s.lines WITH comment = '%s'".formatted(keyspace, UPGRADED));
            }
            if (keyColumn().equals(KEY)) {
                ring.alter("ALTER TABLE %s.lines RENAME %s TO %s".formatted(keyspace, KEY, KEY_WHEN_SHUT));
            }
        }

        private String comment() {
            return ring
                    .schema(
                            "SELECT comment FROM system_schema.tables WHERE keyspace_name = ? AND table_name = 'lines'",
                            keyspace)
                    .stream()
                    .map(found -> String.valueOf(found.getString(0)))
                    .findFirst()
                    .orElseThrow(() -> new IllegalStateException("the ring has no table " + keyspace + ".lines"));
        }

        private String keyColumn() {
            return ring.schema(
                                    "SELECT column_name FROM system_schema.columns WHERE keyspace_name = ? AND table_name = 'lines' AND column_name = ?",
                                    keyspace,
                                    KEY)
                            .isEmpty()
                    ? KEY_WHEN_SHUT
                    : KEY;
        }

        private SimpleStatement atEveryReplica(String template, Object... values) {
            return SimpleStatement.newInstance(template.formatted(keyspace), values)
                    .setConsistencyLevel(ConsistencyLevel.ALL)
                    .setPageSize(PAGE_LINES);
        }
    }
}
