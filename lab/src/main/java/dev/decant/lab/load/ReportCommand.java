package dev.decant.lab.load;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.zip.DataFormatException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "report",
        description = "Add up the latencies and failures that `decant lab load` wrote on any number of machines.")
public final class ReportCommand implements Callable<Integer> {

    @Parameters(arity = "1..*", paramLabel = "WINDOWS", description = "The files of --windows.")
    private List<Path> files;

    @Option(names = "--after", description = "Only windows that end after this Unix second.")
    private long after;

    @Option(names = "--until", description = "Only windows that end by this Unix second.")
    private long until = Long.MAX_VALUE;

    @Option(names = "--site", description = "Only this site's clients.")
    private @Nullable String site;

    @Option(names = "--sum", paramLabel = "FILE", description = "Also write their sum there, as one window.")
    private @Nullable Path sum;

    @Override
    public Integer call() throws IOException, DataFormatException {
        Map<Long, Stats> windows = new TreeMap<>();
        for (Path file : files) {
            for (String line : Files.readAllLines(file)) {
                StatsWindow window = StatsWindow.parse(line);
                if (window.endSecond() > after && window.endSecond() <= until) {
                    windows.merge(
                            window.endSecond(),
                            site == null ? window.stats() : window.stats().in(site),
                            Stats::plus);
                }
            }
        }
        windows.forEach((end, stats) -> System.out.println(Instant.ofEpochSecond(end) + " " + stats));
        Stats total = windows.values().stream().reduce(new Stats(), Stats::plus);
        System.out.printf("all: %s; p99 of all %.1f%n", total, total.millisAt(99));
        if (sum != null) {
            Files.writeString(
                    sum, StatsWindow.of(Instant.now().getEpochSecond(), total).line() + "\n");
        }
        return 0;
    }
}
