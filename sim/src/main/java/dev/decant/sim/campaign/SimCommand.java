package dev.decant.sim.campaign;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
        name = "sim",
        header = "Run the real protocol through simulated faults.",
        description = "One seed is one run, the same in any JVM. Exits with 1 if a promise was broken, or if "
                + SimCommand.RUNS_TO_REACH_EVERY_PATH + " runs or more never reached some rare path.")
public final class SimCommand implements Callable<Integer> {
    static final int RUNS_TO_REACH_EVERY_PATH = 300;

    private static final int TRACE_TAIL_LINES = 60;

    @Spec
    private CommandSpec spec;

    @Option(
            names = "--seeds",
            paramLabel = "A..B",
            defaultValue = "1..1000",
            description = "Default: ${DEFAULT-VALUE}.")
    private String seeds;

    @Option(
            names = "--without",
            paramLabel = "RULE",
            completionCandidates = RuleNames.class,
            description = "Remove one safeguard, to see the checks fail: ${COMPLETION-CANDIDATES}.")
    private @Nullable String without;

    @Option(names = "--story", paramLabel = "FILE", description = "Play a story, and print what came of each command.")
    private @Nullable Path story;

    @ArgGroup(exclusive = false)
    private @Nullable Wide wide;

    @Option(names = "--threads", description = "Default: one for each core.")
    private int threads = Runtime.getRuntime().availableProcessors();

    @Option(names = "--failures", description = "Stop after this many failed runs. Default: ${DEFAULT-VALUE}.")
    private int mostFailures = 1;

    @Option(
            names = "--cpu-seconds",
            paramLabel = "N",
            description = "Fail a run that computes for longer. Default: 300, and no limit for a wide run.")
    private @Nullable Integer cpuSeconds;

    /**
     * Shows how a seed came to its end. Off, since it is long. Turn it on for a seed that fails. Not measured; journal
     * 0070.
     */
    @Option(names = "--trace", description = "Tell the whole of the first seed. Twice: with every call to the store.")
    private boolean[] trace = {};

    /**
     * Gives output that a program can read. Off, since people read it by default. Turn it on in scripts. Not measured;
     * no journal entry.
     */
    @Option(names = "--json", description = "Print the summary as JSON.")
    private boolean json;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new SimCommand()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        Simulator simulator = without == null ? SafeguardRemover.all() : SafeguardRemover.without(without);
        if (wide != null) {
            if (wide.nodes < 18 || wide.sites < 1 || wide.sites > 4 || wide.minutes < 1) {
                throw new ParameterException(
                        spec.commandLine(), "a wide run takes 18 nodes or more, 1 to 4 sites, and a minute or more");
            }
            simulator = simulator.widened(new Simulator.Width(wide.sites, wide.nodes, wide.minutes));
        }
        Seeds range = Seeds.parse(seeds);
        Simulator.Reader reader = trace.length == 0 ? null : new Simulator.Reader(out()::println, trace.length > 1);
        if (story != null) {
            String expected = Files.readString(story);
            String told = simulator.tell(expected, range.first(), reader);
            out().print(told);
            out().flush();
            return told.equals(expected) ? 0 : 1;
        }
        if (reader != null) {
            return simulator.run(range.first(), reader).failure() == null ? 0 : 1;
        }
        Summary summary = new Campaign(simulator, range, mostFailures, mostCpu()).run(threads, this::showProgress);
        if (json) {
            out().println(new ObjectMapper().writerWithDefaultPrettyPrinter().writeValueAsString(summary));
        } else {
            summary.paths().forEach((path, count) -> out().printf(Locale.ROOT, "%,14d  %s%n", count, path));
            out().println(totals(summary));
        }
        return judge(simulator, summary);
    }

    private Duration mostCpu() {
        if (cpuSeconds != null) {
            return Duration.ofSeconds(cpuSeconds);
        }
        return wide == null ? Campaign.MOST_CPU : ChronoUnit.FOREVER.getDuration();
    }

    private void showProgress(Summary soFar) {
        List<Long> failed = soFar.failures().stream().map(Summary.Failure::seed).toList();
        err().println(totals(soFar) + (failed.isEmpty() ? "" : "; failed seeds " + failed));
    }

    private int judge(Simulator simulator, Summary summary) {
        if (!summary.failures().isEmpty()) {
            long seed = summary.failures().get(0).seed();
            // Playing such a run again would not end either.
            if (!summary.failures().get(0).message().startsWith(BoundedRun.NEVER_ENDED)) {
                printEndOfTrace(simulator, seed);
            }
            summary.failures().forEach(failure -> err().println("seed " + failure.seed() + ": " + failure.message()));
            String rule = without == null ? "" : " --without " + without;
            err().println("replay: ./decant lab sim --seeds " + seed + rule + " --trace");
            return 1;
        }
        if (summary.runs() >= RUNS_TO_REACH_EVERY_PATH
                && !summary.neverReached().isEmpty()) {
            err().println("never reached: " + String.join(", ", summary.neverReached()));
            return 1;
        }
        return 0;
    }

    private void printEndOfTrace(Simulator simulator, long seed) {
        Deque<String> tail = new ArrayDeque<>();
        simulator.run(
                seed,
                new Simulator.Reader(
                        line -> {
                            tail.addLast(line);
                            if (tail.size() > TRACE_TAIL_LINES) {
                                tail.removeFirst();
                            }
                        },
                        false));
        tail.forEach(err()::println);
    }

    private static String totals(Summary summary) {
        return String.format(
                Locale.ROOT,
                "%,d runs, %d failed: %,d moves, %,d requests, %,d events, %,.1f simulated days"
                        + " in %.1f s (%,.0f moves/s), fingerprint %s",
                summary.runs(),
                summary.failures().size(),
                summary.moves(),
                summary.requests(),
                summary.events(),
                summary.simulatedSeconds() / 86_400.0,
                summary.wallSeconds(),
                summary.moves() / summary.wallSeconds(),
                summary.fingerprint());
    }

    private PrintWriter out() {
        return spec.commandLine().getOut();
    }

    private PrintWriter err() {
        return spec.commandLine().getErr();
    }

    static final class Wide {
        @Option(
                names = "--wide",
                paramLabel = "NODES",
                required = true,
                description = "So many nodes in each site, under faults that never stop.")
        private int nodes;

        @Option(names = "--sites", defaultValue = "4", description = "Of a wide run. Default: ${DEFAULT-VALUE}.")
        private int sites;

        @Option(
                names = "--minutes",
                defaultValue = "10",
                description = "For which it orders moves. Default: ${DEFAULT-VALUE}.")
        private int minutes;
    }

    static final class RuleNames implements Iterable<String> {
        @Override
        public Iterator<String> iterator() {
            return SafeguardRemover.names().iterator();
        }
    }
}
