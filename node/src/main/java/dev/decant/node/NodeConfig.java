package dev.decant.node;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import dev.decant.node.bulk.StatusGossip.RingMember;
import dev.decant.node.fence.FenceCopy;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;

/**
 * What a node needs beside {@code cassandra.yaml}: the {@code node.properties} of the same folder.
 *
 * @param name its ring and its address, which no other node has
 * @param dataDir holds all of the node's data, commit log included, and nothing else
 * @param runDir a small folder apart from the data, which outlives an emptied or replaced disk
 * @param neighbours the internode addresses of the ring's other nodes in this site
 * @param distant those of its nodes in all other sites
 * @param members all nodes of the ring, as operators know them
 * @param bulkPort where the node takes bulk calls from its own site
 * @param secrets callers of the bulk port must show one of them, and this node shows the first
 * @param changeLogBytes the most that the change log may take
 * @param lease the longest lease of the site's servers if this ring holds the catalog, or else zero
 * @param founding whether this is the ring's very first start, the only one at which an empty disk lacks nothing
 */
public record NodeConfig(
        Path folder,
        String name,
        Path dataDir,
        Path runDir,
        List<String> neighbours,
        List<String> distant,
        List<RingMember> members,
        int bulkPort,
        List<String> secrets,
        long changeLogBytes,
        Duration lease,
        boolean founding) {
    /** The servers' own default, for a file that was rendered before it said. */
    private static final String DEFAULT_LEASE_MILLIS = "10000";

    private static final long DEFAULT_CHANGE_LOG_PERCENT = 2;
    private static final long MAX_DEFAULT_CHANGE_LOG_BYTES = 32L << 30;

    static NodeConfig read(Path folder, boolean founding) throws IOException {
        Properties file = new Properties();
        try (Reader reader = Files.newBufferedReader(folder.resolve("node.properties"))) {
            file.load(reader);
        }
        Path dataDir = Files.createDirectories(Path.of(file.getProperty("data.dir")));
        return new NodeConfig(
                folder,
                file.getProperty("name"),
                dataDir,
                Files.createDirectories(Path.of(file.getProperty("run.dir"))),
                list(file.getProperty("neighbours")),
                list(file.getProperty("distant")),
                list(file.getProperty("members")).stream()
                        .map(member -> member.split(" ", -1))
                        .map(words -> new RingMember(words[0], words[1], words[2]))
                        .toList(),
                Integer.parseInt(file.getProperty("bulk.port")),
                list(file.getProperty("secret")),
                changeLogBytes(file.getProperty("change.log.mib"), dataDir),
                Duration.ofMillis(Long.parseLong(file.getProperty("lease.ms", DEFAULT_LEASE_MILLIS))),
                founding);
    }

    private static long changeLogBytes(String mebibytes, Path dataDir) throws IOException {
        if (mebibytes != null) {
            return Math.max(1, Long.parseLong(mebibytes)) << 20;
        }
        long share = Files.getFileStore(dataDir).getTotalSpace() / 100 * DEFAULT_CHANGE_LOG_PERCENT;
        return Math.min(share, MAX_DEFAULT_CHANGE_LOG_BYTES);
    }

    Collection<List<String>> distantBySite() {
        return members.stream()
                .filter(member -> distant.contains(member.address()))
                .collect(groupingBy(RingMember::site, TreeMap::new, mapping(RingMember::address, toList())))
                .values();
    }

    FenceCopy readFenceCopy() throws IOException {
        Set<String> distantSites = members.stream()
                .filter(member -> distant.contains(member.address()))
                .map(RingMember::site)
                .collect(toSet());
        return new FenceCopy(runDir, name, secrets, distantSites);
    }

    boolean hasPeers() {
        return !neighbours.isEmpty() || !distant.isEmpty();
    }

    private static List<String> list(String commaSeparated) {
        return commaSeparated.isEmpty() ? List.of() : List.of(commaSeparated.split(","));
    }

    /** Leaves the secret out, so that it reaches no log. */
    @Override
    public String toString() {
        return folder.toString();
    }
}
