package dev.decant.lab.faults;

import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "faults",
        sortOptions = false,
        showDefaultValues = true,
        description = {
            "Break a real local cluster while clients work and tables move, and check every answer.",
            "The long form needs 8 cores and 32 GiB for each lane. `all` takes several hours in one lane;"
                    + " to share it among machines, give each some of the names."
        })
public final class FaultsCommand implements Callable<Integer> {

    @Parameters(
            arity = "1..*",
            paramLabel = "SCENARIO",
            completionCandidates = Names.class,
            description = "One of: ${COMPLETION-CANDIDATES}.")
    private List<String> names;

    /**
     * Fits a small or busy machine; the time saved was not measured by itself. Off, since it proves less than the long
     * form (journal 0083). Turn it on to repeat what CI runs.
     */
    @Option(
            names = "--short",
            description = "The form that `mvn verify` runs: two sites, brief faults, no time limits.")
    private boolean brief;

    @Option(names = "--dir", description = "Where the clusters run, and the evidence stays.")
    private Path dir = Path.of("run", "faults");

    @Option(names = "--lanes", description = "How many clusters run side by side.")
    private int lanes = 1;

    @Option(names = "--moves", description = "How many moves each soak must promote.")
    private int moves = 5_000;

    @Option(
            names = "--disk-faults",
            description = "How many faults each scenario of bad disks deals: 40, or a few with --short.")
    private @Nullable Integer diskFaults;

    @Option(names = "--seed", description = "Chooses the operators' orders, and the faults that are random.")
    private long seed = 1;

    /** Tests the archive under each scenario's faults. Off, since two scenarios of its own do so in CI. Turn it on after changing the archive. Journal 4520. */
    @Option(names = "--archive", description = "Make the placement cold an archive, in a folder.")
    private boolean isColdArchived;

    @Override
    public Integer call() {
        ScenarioLength form = brief ? ScenarioLength.SHORT : ScenarioLength.LONG;
        List<Scenario> scenarios = names.stream()
                .flatMap(name -> named(name, form).stream())
                .distinct()
                .toList();
        List<ScenarioResult> results = new ScenarioRunner(
                        form,
                        dir.toAbsolutePath(),
                        seed,
                        moves,
                        diskFaults == null ? OptionalInt.empty() : OptionalInt.of(diskFaults),
                        isColdArchived)
                .run(scenarios, lanes, System.err::println);
        results.forEach(System.out::println);
        long passed = results.stream()
                .filter(result -> result.status() == ScenarioResult.Status.PASSED)
                .count();
        System.out.printf(
                "%d of %d scenarios passed, with %,d moves%n",
                passed,
                results.size(),
                results.stream().mapToInt(ScenarioResult::moves).sum());
        return results.stream().anyMatch(result -> result.status() == ScenarioResult.Status.FAILED) ? 1 : 0;
    }

    private static List<Scenario> named(String name, ScenarioLength form) {
        List<Scenario> found = name.equals("all")
                ? Scenario.all(form)
                : Stream.of(Scenario.values())
                        .filter(each -> each.toString().equals(name))
                        .toList();
        if (found.isEmpty()) {
            throw new IllegalArgumentException(
                    "there is no scenario " + name + "; choose from " + String.join(", ", new Names()));
        }
        return found;
    }

    static final class Names implements Iterable<String> {
        @Override
        public Iterator<String> iterator() {
            return Stream.concat(Stream.of("all"), Stream.of(Scenario.values()).map(Scenario::toString))
                    .iterator();
        }
    }
}
