package dev.decant.node.integrity;

import static java.util.Objects.requireNonNull;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The folder {@code unreadable/}. Files are moved there and never deleted, since one may hold the last copy of a row. */
public final class Quarantine {
    private static final Logger LOG = LoggerFactory.getLogger(Quarantine.class);
    /** Cassandra cannot start with a part of these, but can without them: it makes the one anew, and is sent the other. */
    private static final Set<String> ALL_OR_NOTHING = Set.of("system", "system_schema");

    private final Path folder;

    public Quarantine(Path dataDir) {
        folder = dataDir.resolve("unreadable");
    }

    /** How many SSTables, files of hints, commit logs and whole keyspaces it holds. */
    public int size() {
        String[] entries = folder.toFile().list();
        return entries == null ? 0 : entries.length;
    }

    /** For one that held rows. */
    void takeDamaged(SSTableFiles sstable, String why) throws IOException {
        Path keyspace = sstable.folder().getParent();
        if (!ALL_OR_NOTHING.contains(requireNonNull(keyspace).getFileName().toString())) {
            take(sstable, why);
        } else if (Files.exists(keyspace)) {
            take(keyspace, sstable + ": " + why);
        }
    }

    void take(SSTableFiles sstable, String why) throws IOException {
        try (Stream<Path> all = Files.list(sstable.folder())) {
            List<Path> components = all.filter(
                            file -> file.getFileName().toString().startsWith(sstable.prefix()))
                    .toList();
            take(components, sstable.name().toString().replace(File.separatorChar, '-') + "all", sstable + ": " + why);
        }
    }

    void take(Path file, String why) throws IOException {
        take(List.of(file), file.getFileName().toString(), why);
    }

    void take(List<Path> files, String name, String why) throws IOException {
        Path entry = Files.createDirectories(
                folder.resolve(name + "-" + Instant.now().truncatedTo(ChronoUnit.MILLIS)));
        LOG.error("Setting aside in {}: {}", entry, why);
        for (Path file : files) {
            Files.move(file, entry.resolve(file.getFileName()));
        }
    }
}
