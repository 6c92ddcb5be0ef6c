package dev.decant.node;

import dev.decant.node.bulk.WriteHook;
import dev.decant.node.catchup.Disk;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.stream.Stream;

/** What must be settled before any class of Cassandra loads, since they read their properties once. */
final class Preparation {
    private static final String DATA = "Data.db";

    /** Keyspace, table, file. */
    private static final int FILE_DEPTH = 3;

    private Preparation() {}

    static void prepare(NodeConfig config, Disk disk) throws IOException {
        configure(config.folder());
        if (disk != Disk.INTACT) {
            // A torn commit log must not stop the start: whatever it held is about to be pulled.
            System.setProperty("cassandra.commitlog.ignorereplayerrors", "true");
        }
        if (disk == Disk.DAMAGED) {
            forgetUnfinishedCompactions(config.dataDir());
            setAsideUnfinishedFiles(config.dataDir());
        }
    }

    private static void configure(Path folder) {
        System.setProperty(
                "cassandra.config", folder.resolve("cassandra.yaml").toUri().toString());
        System.setProperty(
                "cassandra-rackdc.properties",
                folder.resolve("cassandra-rackdc.properties").toUri().toString());
        System.setProperty("cassandra.triggers_dir", folder.toString());
        System.setProperty("cassandra.storage_hook", WriteHook.class.getName());
        System.setProperty("cassandra-foreground", "true");
        System.setProperty("cassandra.start_native_transport", "false");
        // Tokens are assigned beforehand and nothing bootstraps, so there is no change of the ring to wait out.
        System.setProperty("cassandra.ring_delay_ms", "0");
        // This would follow the delay to zero, and a peer heard before it has tokens would be dropped for good.
        System.setProperty("cassandra.gossip_quarantine_delay_ms", "60000");
        System.setProperty("cassandra.skip_wait_for_gossip_to_settle", "0");
        System.setProperty("cassandra.allow_unsafe_join", "true");
        // An emptied node that misses the schema at its first try would otherwise wait a minute for the next.
        System.setProperty("cassandra.schema_pull_interval_ms", "1000");
    }

    /**
     * In a copy of a running node, the log of a compaction may disagree with the files, and Cassandra then refuses to
     * start. Without the log it keeps both the old files and the whole new ones, which only repeats rows.
     */
    private static void forgetUnfinishedCompactions(Path dataDir) throws IOException {
        try (Stream<Path> logs = Files.find(
                dataDir,
                Integer.MAX_VALUE,
                (path, attributes) -> path.getFileName().toString().matches(".*_txn_.*\\.log"))) {
            for (Path log : logs.toList()) {
                Files.delete(log);
            }
        }
    }

    /**
     * Such a copy may also hold SSTables that were still being written. This start would pass over them, but the next one
     * on an intact disk would stop at them. Cassandra removes their other parts once the data has gone.
     */
    static void setAsideUnfinishedFiles(Path dataDir) throws IOException {
        Path tables = dataDir.resolve("data");
        if (!Files.isDirectory(tables)) {
            return;
        }
        try (Stream<Path> files = Files.walk(tables, FILE_DEPTH, FileVisitOption.FOLLOW_LINKS)) {
            for (Path file : files.filter(Preparation::isUnfinished).toList()) {
                Path aside = dataDir.resolve("unreadable").resolve(tables.relativize(file));
                Files.createDirectories(aside.getParent());
                Files.move(file, aside, StandardCopyOption.REPLACE_EXISTING);
            }
        }
    }

    private static boolean isUnfinished(Path file) {
        String name = file.getFileName().toString();
        return name.endsWith(DATA) && Files.notExists(file.resolveSibling(name.replace(DATA, "Statistics.db")));
    }
}
