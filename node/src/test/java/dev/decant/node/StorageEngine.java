package dev.decant.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.decant.node.bulk.RowTable;
import dev.decant.node.bulk.WriteHook;
import dev.decant.node.internals.CommitLogInternals;
import dev.decant.node.internals.GroupCommit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.cql3.statements.schema.CreateTableStatement;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.Keyspace;
import org.apache.cassandra.db.SystemKeyspace;
import org.apache.cassandra.db.commitlog.CommitLog;
import org.apache.cassandra.schema.KeyspaceMetadata;
import org.apache.cassandra.schema.KeyspaceParams;
import org.apache.cassandra.schema.Schema;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.schema.Tables;

/** Cassandra's storage engine in the test's own process, with no gossip and no port. It can start only once. */
public final class StorageEngine {
    private static final String CONFIG = """
            partitioner: Murmur3Partitioner
            endpoint_snitch: SimpleSnitch
            listen_address: 127.0.0.1
            rpc_address: 127.0.0.1
            seed_provider: [{class_name: org.apache.cassandra.locator.SimpleSeedProvider, parameters: [{seeds: 127.0.0.1}]}]
            crypto_provider: [{class_name: org.apache.cassandra.security.JREProvider}]
            commitlog_sync: batch
            storage_compatibility_mode: NONE
            sstable: {selected_format: bti}
            memtable: {configurations: {default: {class_name: TrieMemtable}}}
            """;

    private static final AtomicInteger KEYSPACES = new AtomicInteger();

    private StorageEngine() {}

    public static void start(Path dir) throws IOException {
        System.setProperty("cassandra.storage_hook", WriteHook.class.getName());
        System.setProperty("cassandra.storagedir", dir.toString());
        System.setProperty("cassandra.triggers_dir", dir.toString());
        Path config = Files.writeString(dir.resolve("cassandra.yaml"), CONFIG);
        System.setProperty("cassandra.config", config.toUri().toString());
        DatabaseDescriptor.daemonInitialization();
        CommitLogInternals.chooseWriter();
        GroupCommit.install();
        CommitLog.instance.start();
        Keyspace.setInitialized();
        // Or a compaction of the schema could still be under way when the test's folder is deleted.
        Keyspace.open("system_schema").getColumnFamilyStores().forEach(ColumnFamilyStore::disableAutoCompaction);
        awaitItsOwnIndex();
    }

    /** Cassandra builds that in the background, and then flushes a note of it, which could outlast a short test. */
    private static void awaitItsOwnIndex() {
        ColumnFamilyStore notes = Keyspace.open("system").getColumnFamilyStore(SystemKeyspace.BUILT_INDEXES);
        while (notes.getLiveSSTables().isEmpty()) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
        }
        notes.forceBlockingFlush(ColumnFamilyStore.FlushReason.UNIT_TESTS);
    }

    public static RowTable createRowTable() {
        String keyspace = "placement" + KEYSPACES.incrementAndGet();
        TableMetadata rows = CreateTableStatement.parse(
                        "CREATE TABLE rows (storage blob, shard int, hash bigint, key text, cell blob,"
                                + " PRIMARY KEY ((storage, shard), hash, key))",
                        keyspace)
                .build();
        Schema.instance.transform(schema -> schema.withAddedOrUpdated(
                KeyspaceMetadata.create(keyspace, KeyspaceParams.simple(1), Tables.of(rows))));
        return RowTable.of(keyspace);
    }

    public static void flushAndImport(ColumnFamilyStore from, ColumnFamilyStore into) {
        from.forceBlockingFlush(ColumnFamilyStore.FlushReason.UNIT_TESTS);
        String folder = from.getDirectories().getDirectoryForNewSSTables().path();
        assertThat(into.importNewSSTables(Set.of(folder), false, false, false, false, false, false, true))
                .isEmpty();
    }
}
