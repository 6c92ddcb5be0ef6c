package dev.decant.node.internals;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.cassandra.concurrent.Stage;
import org.apache.cassandra.cql3.QueryProcessor;
import org.apache.cassandra.gms.ApplicationState;
import org.apache.cassandra.gms.Gossiper;
import org.apache.cassandra.locator.NetworkTopologyStrategy;
import org.apache.cassandra.schema.KeyspaceMetadata;
import org.apache.cassandra.schema.KeyspaceParams;
import org.apache.cassandra.schema.Keyspaces;
import org.apache.cassandra.schema.ReplicationParams;
import org.apache.cassandra.schema.Schema;
import org.apache.cassandra.schema.SchemaTransformation;

/**
 * Changes this node's schema without CQL, which is shut while a node catches up, and refuses a site that it has never heard of.
 * No timestamp comes from a clock, so nodes that make the same change end with the same version of the schema.
 */
public final class LocalSchema {
    private record Change(KeyspaceMetadata keyspace, long micros) implements SchemaTransformation {
        @Override
        public Keyspaces apply(Keyspaces schema) {
            KeyspaceMetadata before = schema.getNullable(keyspace.name);
            return schema.withAddedOrUpdated(before == null ? keyspace : before.withSwapped(keyspace.params));
        }

        @Override
        public Optional<Long> fixedTimestampMicros() {
            return Optional.of(micros);
        }
    }

    private LocalSchema() {}

    /** On the one thread that merges other nodes' schemas, and hands out this one's. The calls below belong there. */
    public static CompletableFuture<Void> edit(Runnable changes) {
        return CompletableFuture.runAsync(changes, Stage.MIGRATION.executor());
    }

    /** An empty keyspace that names these sites. The other nodes are told. */
    public static void createKeyspace(String name, Set<String> sites) {
        Map<String, String> replicas = new HashMap<>();
        sites.forEach(site -> replicas.put(site, "1"));
        Schema.instance.transform(new Change(KeyspaceMetadata.create(name, replicatedAs(replicas)), 1), false);
    }

    /** Another node gets this change only with the whole schema. The more sites a change removes, the later it counts. */
    public static void removeSites(KeyspaceMetadata keyspace, Set<String> sites) {
        Map<String, String> replicas = new HashMap<>(keyspace.params.replication.options);
        replicas.keySet().removeAll(sites);
        long written = QueryProcessor.executeInternal(
                        "SELECT writetime(replication) AS micros FROM system_schema.keyspaces WHERE keyspace_name = ?",
                        keyspace.name)
                .one()
                .getLong("micros");
        long removed = (long) keyspace.params.replication.options.size() - replicas.size();
        Schema.instance.transform(new Change(keyspace.withSwapped(replicatedAs(replicas)), written + removed), true);
        if (Gossiper.instance.isEnabled()) {
            Overrides.gossip(
                    ApplicationState.SCHEMA, Schema.instance.getVersion().toString());
        }
    }

    private static KeyspaceParams replicatedAs(Map<String, String> replicas) {
        Map<String, String> replication = new HashMap<>(replicas);
        replication.put(ReplicationParams.CLASS, NetworkTopologyStrategy.class.getName());
        return KeyspaceParams.create(true, replication);
    }
}
