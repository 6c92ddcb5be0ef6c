package dev.decant.lab.bench;

import dev.decant.cluster.ClusterShape;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that all benchmarks share. */
final class BenchOptions {
    @Option(names = "--dir", description = "Keep the cluster's logs and data here. Default: a folder that is deleted.")
    @Nullable
    Path dir;

    @Option(names = "--sites", description = "Default: ${DEFAULT-VALUE}.")
    int sites = 4;

    @Option(names = "--movers", description = "Movers in each site. Default: ${DEFAULT-VALUE}.")
    int movers = 2;

    @Option(names = "--nodes", description = "Storage nodes in each site of each ring. Default: ${DEFAULT-VALUE}.")
    int nodes = 3;

    @Option(names = "--servers", description = "API servers in each site. Default: ${DEFAULT-VALUE}.")
    int servers = 2;

    /**
     * Times moves between rings, as real ones go. Off, since it doubles the storage nodes. Turn it on where the machine
     * has room. Not measured; journal 0090 has the benchmark, but not this flag.
     */
    @Option(names = "--separate-rings", description = "Give each placement a ring of its own.")
    boolean separateRings;

    @Option(names = "--rate", description = "Requests a second, or 0 to go by --percent. Default: ${DEFAULT-VALUE}.")
    int rate;

    @Option(names = "--percent", description = "Of the capacity, if the rate is 0. Default: ${DEFAULT-VALUE}.")
    int percent = 50;

    @Option(names = "--warm-up", description = "Seconds of load before anything counts. Default: ${DEFAULT-VALUE}.")
    int warmUpSeconds = 25;

    @Option(names = "--quiet", description = "Seconds of each window without moves. Default: ${DEFAULT-VALUE}.")
    int quietSeconds = 15;

    /**
     * Gives output that a program can read. Off, since people read it by default. Turn it on in scripts. Not measured;
     * no journal entry.
     */
    @Option(names = "--json", description = "End with the figures as one line of JSON.")
    boolean json;

    /** With other defaults. */
    static BenchOptions of(int sites, int nodes, int servers, int rate) {
        BenchOptions options = new BenchOptions();
        options.sites = sites;
        options.nodes = nodes;
        options.servers = servers;
        options.rate = rate;
        return options;
    }

    ClusterShape shape() {
        return new ClusterShape()
                .sites(sites)
                .movers(movers)
                .nodes(nodes)
                .servers(servers)
                .sharedRing(!separateRings);
    }

    Duration warmUp() {
        return Duration.ofSeconds(warmUpSeconds);
    }

    Duration quiet() {
        return Duration.ofSeconds(quietSeconds);
    }
}
