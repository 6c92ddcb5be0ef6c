package dev.decant.lab.rig;

import static java.util.stream.Collectors.joining;

import dev.decant.lab.load.SiteConnections;
import dev.decant.lab.load.TargetServers;
import dev.decant.lab.rig.BatchTimeline.Period;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "run",
        sortOptions = false,
        showDefaultValues = true,
        description =
                "Move the tables of `decant lab load` out and back, hold the work in turns, and write a timeline.")
final class RigRunCommand implements Callable<Integer> {
    private static final int WIDELY_SPLIT_TABLES = 20;
    private static final int LAST_SLOT = 2;

    @Option(names = "--cluster", required = true, description = "A cluster.json.")
    private Path cluster;

    @Option(names = "--timeline", description = "Where the timeline goes. It is replaced.")
    private Path timeline = Path.of("timeline.jsonl");

    @Option(names = "--tables", description = "How many tables there are, from load-0 on.")
    private int tables = 200;

    @Option(names = "--plan", description = "Apply these plans, which name no batch, one after another instead.")
    private @Nullable List<Path> plans;

    @Option(names = "--batches", description = "How many batches. The first goes out, unless the tables are out.")
    private int batches = 6;

    @Option(names = "--in-turns", description = "How many of the first batches are held for 8 s in every 24.")
    private int inTurns = 4;

    @Option(names = "--quiet", description = "Seconds without moves before and after each batch.")
    private int quiet = 60;

    @Option(names = "--time-limit", description = "Seconds after which a batch is cancelled, and the run ends.")
    private int timeLimit = 900;

    /**
     * Shows the count's own noise: with nothing moving it gave 1.05 for reads and 1.01 for writes (journal 0410). Off,
     * since no move is timed. Turn it on once on a new rig.
     */
    @Option(names = "--no-moves", description = "Check the count: only hold, until the time limit.")
    private boolean noMoves;

    /**
     * Lets a batch end among hundreds of nodes, where clients' writes always keep some compacting. Off, since it leaves
     * reclaiming out of the count. Turn it on beyond the rig's size, as journal 2160 does.
     */
    @Option(names = "--until-purged", description = "End a batch at its last purge, without waiting for compactions.")
    private boolean untilPurged;

    @Override
    public Integer call() throws IOException {
        Files.deleteIfExists(timeline);
        TargetServers target = TargetServers.read(cluster);
        List<SiteConnections> sites = target.sites().stream()
                .map(site -> new SiteConnections(target, site))
                .toList();
        try {
            Period before = BatchDriver.quiet(quiet);
            for (int n = 0; n < batches; n++) {
                OptionalInt heldSlot = n < inTurns ? OptionalInt.of(LAST_SLOT) : OptionalInt.empty();
                BatchDriver driver = new BatchDriver(sites, heldSlot, untilPurged, before, timeLimit);
                BatchTimeline batch = noMoves ? driver.holdOnly() : driver.apply(plan(n, sites.get(0)));
                JsonLinesFile.append(timeline, batch);
                System.out.printf(
                        "%s: %,d bytes in %.1f s, then %.0f s of disk work. %s%n",
                        batch.name(),
                        batch.bytes(),
                        batch.secondsToPromote(),
                        batch.secondsOfDiskWork(),
                        batch.unfinished());
                if (batch.unfinished().equals(BatchDriver.CANCELLED)) {
                    return 1;
                }
                before = batch.quietAfter();
            }
            return 0;
        } finally {
            sites.forEach(SiteConnections::close);
        }
    }

    private String plan(int batch, SiteConnections site) throws IOException {
        if (plans != null) {
            return Files.readString(plans.get(batch % plans.size()));
        }
        boolean home =
                BatchDriver.get(site, "/v1/tables/load-0").at("/primary/shards").asInt() == 16;
        return IntStream.range(0, tables)
                .mapToObj(n -> "load-%d %s retain=0s\n".formatted(n, home ? shapeOut(n) : "placement=hot shards=16"))
                .collect(joining());
    }

    private static String shapeOut(int table) {
        return table % 2 == 1 ? "placement=cold" : table < WIDELY_SPLIT_TABLES ? "shards=256" : "shards=64";
    }
}
