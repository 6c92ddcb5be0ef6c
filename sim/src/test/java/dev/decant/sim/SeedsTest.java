package dev.decant.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.port.Event;
import dev.decant.sim.campaign.Campaign;
import dev.decant.sim.campaign.Outcome;
import dev.decant.sim.campaign.SafeguardRemover;
import dev.decant.sim.campaign.Seeds;
import dev.decant.sim.campaign.SimCommand;
import dev.decant.sim.campaign.Simulator;
import dev.decant.sim.campaign.Summary;
import dev.decant.sim.run.Run;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class SeedsTest {
    private static final int CORES = Runtime.getRuntime().availableProcessors();
    private static final int MOST_FAILURES = 10;

    /**
     * About one seed in eight, or fewer, takes each of these. Every change of the protocol changes what the seeds play, so
     * 300 of them could miss one by chance. {@link StoriesTest} demands these paths, like all others, of the stories.
     */
    private static final List<String> SELDOM_TAKEN = Stream.of(
                    Event.ORDER_VOID, Event.SHARD_LOST, Event.SUCCESSOR_VOUCHED_FOR, Event.SEAT_TAKEN_OVER)
            .map(Deployment::nameOf)
            .toList();

    @Test
    void everyPromiseHoldsInAFewRuns() throws Exception {
        assertThat(run(new Seeds(1, 3)).failures()).isEmpty();
    }

    /** The same seeds on every machine, so that what passes on one passes on all. */
    @Test
    @Tag("slow")
    void everyPromiseHoldsAndTheFaultsReachTheRarePaths() throws Exception {
        Summary summary = run(new Seeds(1, 300));
        assertThat(summary.failures())
                .as("replay with ./decant lab sim --seeds SEED --trace")
                .isEmpty();
        assertThat(summary.neverReached()).isSubsetOf(SELDOM_TAKEN);
        assertThat(summary.moves()).isGreaterThan(1_000);
    }

    @Test
    @Tag("slow")
    void everyPointThatIsDoneRestoresWhatItsSiteHadAcknowledged() throws Exception {
        Summary summary = run(new Seeds(Run.FIRST_WITH_BACKUPS, Run.FIRST_WITH_BACKUPS + 19));

        assertThat(summary.failures()).isEmpty();
        assertThat(summary.paths().get("restore-checked")).isGreaterThan(100);
    }

    @Test
    @Tag("slow")
    void noBackfillReplacesWhatAClientHasWritten() throws Exception {
        assertThat(run(new Seeds(Run.FIRST_WITH_BACKFILLS, Run.FIRST_WITH_BACKFILLS + 11))
                        .failures())
                .isEmpty();
    }

    @Test
    @Tag("slow")
    void everyPromiseHoldsWithAnArchive() throws Exception {
        Summary summary = run(new Seeds(Run.FIRST_WITH_ARCHIVES, Run.FIRST_WITH_ARCHIVES + 11));

        assertThat(summary.failures()).isEmpty();
        assertThat(summary.paths().get("objects-deleted")).isGreaterThan(50);
        assertThat(summary.paths().get("archive-unreadable")).isGreaterThan(10);
        assertThat(summary.paths().get("object-mended")).isPositive();
    }

    /** There, identity hashes and the order of {@code Set.of} differ, and one thread takes the seeds in turn. */
    @Test
    @Tag("slow")
    void anotherJvmPlaysTheSameRuns() throws Exception {
        Seeds seeds = new Seeds(1, 12);
        Process other = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:+UnlockExperimentalVMOptions",
                        "-XX:hashCode=3",
                        "-Duser.language=tr",
                        "-cp",
                        System.getProperty("java.class.path"),
                        SimCommand.class.getName(),
                        "--seeds=" + seeds,
                        "--threads=1",
                        "--json")
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        String fingerprint = run(seeds).fingerprint();
        assertThat(new String(other.getInputStream().readAllBytes(), UTF_8)).contains(fingerprint);
        assertThat(other.waitFor()).isZero();
    }

    @Test
    @Tag("slow")
    void tellingARunDoesNotChangeIt() {
        for (long seed = 1; seed <= 1; seed++) {
            Outcome told = SafeguardRemover.all().run(seed, new Simulator.Reader(line -> {}, true));
            assertThat(told).isEqualTo(SafeguardRemover.all().run(seed, null));
        }
    }

    @Test
    @Tag("slow")
    void aFailurePrintsItsTraceAndHowToReplayIt() {
        StringWriter errors = new StringWriter();
        int exit = new CommandLine(new SimCommand())
                .setOut(new PrintWriter(new StringWriter()))
                .setErr(new PrintWriter(errors))
                .execute("--seeds", "1..1000", "--threads", "2", "--without", "handshake");
        assertThat(exit).isOne();
        assertThat(errors.toString())
                .containsPattern("(?m)^ +[0-9.]+ +\\w+-[sm]\\d ")
                .containsPattern("replay: ./decant lab sim --seeds \\d+ --without handshake --trace");
    }

    @Test
    void aSeedThatComputesTooLongIsNamedAndFails() {
        StringWriter errors = new StringWriter();
        int exit = new CommandLine(new SimCommand())
                .setOut(new PrintWriter(new StringWriter()))
                .setErr(new PrintWriter(errors))
                .execute("--seeds", "1", "--wide", "18", "--minutes", "600", "--cpu-seconds", "1");
        assertThat(exit).isOne();
        assertThat(errors.toString())
                .containsPattern("seed 1: it had not ended after \\d+ s of CPU, at [0-9.]+ s of simulated time")
                .contains("dev.decant.", "replay: ");
    }

    static Summary run(Seeds seeds) throws Exception {
        return new Campaign(SafeguardRemover.all(), seeds, MOST_FAILURES, Campaign.MOST_CPU).run(CORES, progress -> {});
    }
}
