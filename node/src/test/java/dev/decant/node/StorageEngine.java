package dev.decant.node;

import dev.decant.node.bulk.WriteHook;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.db.Keyspace;
import org.apache.cassandra.db.commitlog.CommitLog;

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

    private StorageEngine() {}

    public static void start(Path dir) throws IOException {
        System.setProperty("cassandra.storage_hook", WriteHook.class.getName());
        System.setProperty("cassandra.storagedir", dir.toString());
        System.setProperty("cassandra.triggers_dir", dir.toString());
        Path config = Files.writeString(dir.resolve("cassandra.yaml"), CONFIG);
        System.setProperty("cassandra.config", config.toUri().toString());
        DatabaseDescriptor.daemonInitialization();
        CommitLog.instance.start();
        Keyspace.setInitialized();
    }
}
