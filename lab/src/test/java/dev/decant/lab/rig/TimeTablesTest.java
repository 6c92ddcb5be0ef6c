package dev.decant.lab.rig;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.lab.rig.BatchTimeline.Period;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TimeTablesTest {
    private static final long BEGAN = 100;

    /** It is held from second 11 to 18, and promoted after 50. */
    private static final BatchTimeline BATCH = new BatchTimeline(
            "batch",
            true,
            new Period(BEGAN - 10, BEGAN),
            BEGAN,
            BEGAN + 50,
            BEGAN + 60,
            new Period(BEGAN + 60, BEGAN + 70),
            "",
            1_000_000,
            1_000_000_000,
            List.of(BEGAN + 10),
            Map.of(),
            Map.of("promoted", new Spread(BEGAN + 30, BEGAN + 40, BEGAN + 50, "t in east")),
            List.of());

    @Test
    void theTailAndItsCauseAreNamedWithoutHeldTime() {
        List<MachineUse> machines = IntStream.range(0, 10)
                .mapToObj(n -> machine("m" + n, n == 3 ? 47 : 27, n == 3))
                .toList();

        assertThat(TimeTables.of(BATCH, machines))
                .contains("1000 MB in 43.0 s")
                .contains("| machines have their files | 20.0 | 20.0 | 40.0 | m3 |")
                .contains("| moves are promoted | 23.0 | 33.0 | 43.0 | t in east |")
                .contains("| cores serve clients, as in the quiet time | 25% |")
                .contains("| cores compute for moves, in the node's threads | 25% |")
                .contains("| cores are idle | 50% |")
                .contains("| a node has work that waits for its budget | 10% |")
                .contains("| a node has no work, and waits for other machines | 0% |")
                .containsPattern("\\| late, m3 \\| 40.0 \\| 40.0 \\|.*\\| 40.0 \\| 3.0 \\| 0.0 \\|")
                .contains("| building | 440 | 500 | 0.5 | 0.9 | m3 | 500 |")
                .contains("| work | 220 |");
    }

    @Test
    void theProbeCountsThisProcessAndPassesOverOneThatHasEnded(@TempDir Path pids) throws IOException {
        Files.writeString(pids.resolve("own.pid"), ProcessHandle.current().pid() + "\n");
        Files.writeString(pids.resolve("ended.pid"), "0\n");

        Map<String, Double> figures = new UseProbe(pids, null, Optional.empty()).read();

        assertThat(figures.get(UseProbe.COMPUTING)).isPositive();
        assertThat(figures.get(UseProbe.RAN + "compiler")).isPositive();
    }

    @Test
    void aMetricIsSummedOverItsLabelsButForAStage() {
        assertThat(UseProbe.nodeFigures("""
                        # HELP decant_storage_a_total what
                        decant_storage_a_total{x="1 2"} 1.5E1
                        decant_storage_a_total{x="3"} 2
                        decant_storage_b_bucket{le="1"} 9
                        decant_ready 1
                        decant_fill_pieces{site="a",stage="reading-back"} 3
                        decant_fill_pieces{site="a",stage="writing"} 4
                        """))
                .isEqualTo(Map.of(
                        "decant_storage_a_total",
                        17.0,
                        "decant_fill_pieces.reading-back",
                        3.0,
                        "decant_fill_pieces.writing",
                        4.0));
    }

    /** Of its four cores one serves clients, and one takes 1 MB of files a second until it is done, but not while held. */
    private static MachineUse machine(String name, int doneAfter, boolean lacksBudget) {
        List<MachineUse.Sample> samples = new ArrayList<>();
        double worked = 0;
        for (int second = -10; second <= 70; second++) {
            boolean hasWorked = second > 0 && second <= doneAfter && (second <= 11 || second > 18);
            worked += hasWorked ? 1 : 0;
            double up = second + 10.0;
            samples.add(new MachineUse.Sample(
                    BEGAN + second,
                    Map.of(
                            UseProbe.COMPUTING,
                            up + worked,
                            UseProbe.IDLE,
                            3 * up - worked,
                            UseProbe.RAN + "work",
                            worked,
                            UseProbe.FILL + "seconds_total.building",
                            worked,
                            UseProbe.FILL + "passed_total.building",
                            2 * worked,
                            NodeTime.CHARGED,
                            worked,
                            NodeTime.INGESTED,
                            worked * 1e6,
                            UseProbe.NODE + "background_waiting",
                            lacksBudget && hasWorked ? 5.0 : 0.0)));
        }
        return new MachineUse(name, samples);
    }
}
