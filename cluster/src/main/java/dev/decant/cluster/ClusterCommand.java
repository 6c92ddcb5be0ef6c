package dev.decant.cluster;

import dev.decant.cluster.ClusterProcess.Role;
import dev.decant.mover.config.Durations;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.IModelTransformer;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import picocli.CommandLine.TypeConversionException;

/** The verbs of cluster/README.md. */
@Command(
        name = "cluster",
        description = "Run a whole cluster of real processes on this machine, and break it.",
        footerHeading = "%nExamples:%n",
        footer = {
            "  decant cluster up --dir run --nodes 1 --shared-ring",
            "  decant cluster add-node --site us-east --ring hot --dir run",
            "  decant cluster cut eu-west --dir run",
            "  decant cluster skew us-east-server-1 -30s --dir run",
            "  decant cluster lag hot 30s --dir run",
            "  decant cluster heal --dir run",
            "  decant cluster down --dir run"
        })
public final class ClusterCommand {
    /** A server has nothing to catch up on, so its next request should find it. But its storage may be down too. */
    private static final Duration SERVER_START = Duration.ofSeconds(10);

    @Spec
    private CommandSpec spec;

    static final class Dir {
        @Option(names = "--dir", required = true, paramLabel = "DIR", description = "The cluster's folder.")
        private Path path;

        LocalCluster cluster() {
            return LocalCluster.attach(path);
        }
    }

    @Command(description = "Start a new cluster, wait until it is ready, and leave it running.")
    void up(@Mixin Dir dir, @Mixin ClusterShape shape) {
        long began = System.nanoTime();
        LocalCluster cluster =
                LocalCluster.up(dir.path, shape, spec.commandLine().getErr()::println);
        cluster.leaveRunning();
        PrintWriter out = spec.commandLine().getOut();
        out.printf(
                "%d processes are ready after %.0f s; their pids and the token are in %s%n",
                cluster.processes().size(), (System.nanoTime() - began) / 1e9, dir.path.resolve("cluster.json"));
        cluster.processes(Role.SERVER).forEach(server -> out.printf("  %-20s %s%n", server.name(), server.url()));
    }

    @Command(description = "End every process. The logs and data stay until the next `up` in this folder.")
    void down(@Mixin Dir dir) {
        dir.cluster().down();
    }

    @Command(description = "List the processes, and whether each runs and is ready.")
    void status(@Mixin Dir dir) {
        LocalCluster cluster = dir.cluster();
        for (ClusterProcess member : cluster.processes()) {
            String name = member.name();
            String state = !cluster.isRunning(name) ? "dead" : cluster.isReady(name) ? "ready" : "not ready";
            spec.commandLine().getOut().printf("%-20s %-16s %8d  %s%n", name, member.address(), member.pid(), state);
        }
    }

    @Command(description = "Start a process that has died, on whatever its data folder holds.")
    void start(
            @Parameters(paramLabel = "NAME") String name,
            @Option(names = "--rebooted", description = "As after a reboot: nothing that was only in memory is left.")
                    boolean rebooted,
            @Mixin Dir dir) {
        LocalCluster cluster = dir.cluster();
        if (cluster.file().predatesTheStore()) {
            throw LocalCluster.earlierRelease(cluster.dir());
        }
        if (rebooted) {
            cluster.loseMemory(name);
        }
        cluster.start(name);
        if (cluster.process(name).role() == Role.SERVER) {
            cluster.awaitReadyFor(SERVER_START, name);
        }
    }

    @Command(name = "add-site", description = "Start a site of the same shape, and add it. It joins in the background.")
    void addSite(@Parameters(paramLabel = "SITE") String site, @Mixin Dir dir) {
        dir.cluster().addSite(site);
    }

    @Command(name = "add-node", description = "Start an empty storage node, add it, and print its name.")
    void addNode(
            @Option(names = "--site", required = true, paramLabel = "SITE", description = "Its site.") String site,
            @Option(names = "--ring", required = true, paramLabel = "RING", description = "Its ring.") String ring,
            @Option(names = "--rack", paramLabel = "RACK", description = "Its rack (default: the ring's, in turn).")
                    String rack,
            @Mixin Dir dir) {
        spec.commandLine().getOut().println(dir.cluster().addNode(site, ring, Optional.ofNullable(rack)));
    }

    @Command(
            description = "Set a process's wall clock off by so much; 0s puts it right. ",
            modelTransformer = NegativeValues.class)
    void skew(
            @Parameters(paramLabel = "NAME") String name,
            @Parameters(paramLabel = "OFFSET", converter = Signed.class) Duration offset,
            @Mixin Dir dir) {
        dir.cluster().skew(name, offset);
    }

    @Command(description = "That site and the others no longer hear each other.")
    void cut(
            @Parameters(paramLabel = "SITE") String site,
            @Option(names = "--to", paramLabel = "OTHER", description = "Lose only what SITE sends to this site.")
                    String to,
            @Mixin Dir dir) {
        if (site.equals(to) || dir.cluster().sites().equals(List.of(site))) {
            throw new ClusterException("a site can be cut off only from another");
        }
        if (to == null) {
            dir.cluster().cut(site);
        } else {
            dir.cluster().cutOneWay(site, to);
        }
    }

    @Command(description = "That API server or mover no longer reaches storage; clients still reach it.")
    void isolate(@Parameters(paramLabel = "NAME") String name, @Mixin Dir dir) {
        dir.cluster().isolate(name);
    }

    @Command(description = "All of that ring's traffic crosses between sites so much later; 0s ends it.")
    void lag(
            @Parameters(paramLabel = "RING") String ring,
            @Parameters(paramLabel = "DURATION", converter = Signed.class) Duration oneWay,
            @Mixin Dir dir) {
        dir.cluster().lag(ring, oneWay);
    }

    @Command(description = "End every cut, isolation and lag.")
    void heal(@Mixin Dir dir) {
        dir.cluster().heal();
    }

    @Command(description = "Set the round trip between sites.")
    void delay(@Parameters(paramLabel = "DURATION", converter = Signed.class) Duration roundTrip, @Mixin Dir dir) {
        dir.cluster().delay(roundTrip);
    }

    static final class Signed implements ITypeConverter<Duration> {
        @Override
        public Duration convert(String text) {
            try {
                Duration length = Durations.parse(text.replaceFirst("^[-+]", ""));
                return text.startsWith("-") ? length.negated() : length;
            } catch (IllegalArgumentException e) {
                throw new TypeConversionException(e.getMessage());
            }
        }
    }

    /** Otherwise {@code -30s} is taken for an option. */
    static final class NegativeValues implements IModelTransformer {
        @Override
        public CommandSpec transform(CommandSpec command) {
            command.parser().unmatchedOptionsArePositionalParams(true);
            return command;
        }
    }
}
