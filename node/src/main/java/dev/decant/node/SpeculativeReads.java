package dev.decant.node;

import dev.decant.node.internals.Overrides;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.cassandra.concurrent.ScheduledExecutors;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.Keyspace;
import org.apache.cassandra.schema.Schema;
import org.apache.cassandra.schema.TableId;

/**
 * A coordinator asks a spare replica when a read has waited 10 ms. On a ring that is behind every read waits that long,
 * and the spare reads then keep it behind. So each table's wait is drawn out by its {@link SpeculationDelay}.
 */
final class SpeculativeReads {
    private static final long LOOK_MILLIS = 100;

    private final Map<TableId, SpeculationDelay> patiences = new HashMap<>();

    private SpeculativeReads() {}

    static void install() {
        ScheduledExecutors.scheduledFastTasks.scheduleWithFixedDelay(
                new SpeculativeReads()::look, LOOK_MILLIS, LOOK_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void look() {
        for (String name : Schema.instance.getUserKeyspaces()) {
            Keyspace keyspace = Schema.instance.getKeyspaceInstance(name);
            if (keyspace != null) {
                keyspace.getColumnFamilyStores().forEach(this::steer);
            }
        }
    }

    /** Cassandra puts its own figure back every few seconds, which then holds until the next look. */
    private void steer(ColumnFamilyStore table) {
        SpeculationDelay patience = patiences.computeIfAbsent(table.metadata.id, first -> new SpeculationDelay());
        boolean wasDrawnOut = patience.isDrawnOut();
        patience.record(table.metric.coordinatorReadLatency.getCount(), table.metric.speculativeRetries.getCount());
        if (patience.isDrawnOut()) {
            Overrides.setSpeculationDelay(table, patience.micros());
        } else if (wasDrawnOut) {
            table.updateSpeculationThreshold();
        }
    }
}
