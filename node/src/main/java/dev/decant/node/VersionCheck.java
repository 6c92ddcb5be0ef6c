package dev.decant.node;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import java.util.stream.Stream;

/** What a node refuses to start on. It asks before it has changed anything. */
final class VersionCheck {
    /** The node calls Cassandra's internals, which any release may change. Add one only after the fault tests pass on it. */
    private static final List<String> TESTED_CASSANDRAS = List.of("5.0.9");

    private static final String FORMAT = "decant-format-";

    /** The layout of Decant's own files in the data folder. It is the name of an empty file, which damage cannot alter. */
    private static final String OUR_FORMAT = FORMAT + 2;

    private VersionCheck() {}

    /** Read from the jar, since no class of Cassandra may load before {@link StartupProperties}. */
    static String cassandraVersion() throws IOException {
        Properties properties = new Properties();
        try (InputStream in =
                VersionCheck.class.getResourceAsStream("/org/apache/cassandra/config/version.properties")) {
            if (in != null) {
                properties.load(in);
            }
        }
        return properties.getProperty("CassandraVersion", "of unknown version");
    }

    static void require(String cassandraVersion, Path dataDir) throws IOException {
        if (!TESTED_CASSANDRAS.contains(cassandraVersion)) {
            throw new IllegalStateException("this release of Decant was not tested with the internals of Cassandra "
                    + cassandraVersion + ": put the jars of one of " + TESTED_CASSANDRAS + " on the node's class path");
        }
        try (Stream<Path> files = Files.list(dataDir)) {
            files.map(file -> file.getFileName().toString())
                    .filter(name -> name.startsWith(FORMAT) && !name.equals(OUR_FORMAT))
                    .findAny()
                    .ifPresent(other -> {
                        throw new IllegalStateException(dataDir + " is marked " + other
                                + ", and this release reads only " + OUR_FORMAT + ": start the release that wrote it");
                    });
        }
    }

    /** Only once the disk has been judged, or the new file would count as a change behind the node's back. */
    static void mark(Path dataDir) throws IOException {
        Path file = dataDir.resolve(OUR_FORMAT);
        if (Files.notExists(file)) {
            Files.createFile(file);
        }
    }
}
