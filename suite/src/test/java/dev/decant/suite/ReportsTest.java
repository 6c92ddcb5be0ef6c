package dev.decant.suite;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.suite.Verdict.Status;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a run leaves for people: its last lines, and its costs. */
class ReportsTest {
    private static final Cost COST = new Cost(7, new Resources(1, 2, 3, 4));

    @TempDir
    Path folder;

    @Test
    void aFailureComesWithTheEndOfItsLogAndWhatItsProcessesComplainedOf() throws IOException {
        Path logs = Files.createDirectories(folder.resolve("case-c.logs"));
        Files.writeString(logs.resolve("node.log"), """
                {"at":"1","level":"info","message":"started"}
                {"at":"3","level":"error","message":"disk-failed"}
                """);
        Files.writeString(logs.resolve("server.log"), """
                {"at":"2","level":"warn","message":"lease-lapsed"}
                """);

        String evidence =
                Evidence.of(Verdict.of(Status.FAILED, "a write is gone"), List.of("9.0 s the node is killed"), folder);

        assertThat(evidence)
                .contains("the node is killed", "disk-failed", "lease-lapsed")
                .doesNotContain("started");
    }

    @Test
    void theVeryLastLinesNameEveryFailureAndItsCause() {
        List<String> lines = new Summary(
                        List.of(
                                outcome("case/a", Status.FAILED, "a write is gone\nand another"),
                                outcome("case/b", Status.PASSED, ""),
                                outcome("case/c", Status.UNSURE, "too soon")),
                        Duration.ofMinutes(1),
                        COST.needs())
                .lines();

        assertThat(lines)
                .endsWith(
                        "UNSURE, so FAILED case/c: too soon",
                        "FAILED case/a: a write is gone and another",
                        "1 passed, 2 failed, 0 skipped");
    }

    @Test
    void aRunsCostsCanTakeThePlaceOfTheFile() throws IOException {
        Path file = Files.writeString(folder.resolve("costs.txt"), """
                # seconds
                90 1 1 1 1 case/failed
                90 1 1 1 1 case/other
                90 1 1 1 1 case/passed
                """);
        CostsFile before = CostsFile.read(file);
        List<Outcome> outcomes =
                List.of(outcome("case/passed", Status.PASSED, ""), outcome("case/failed", Status.FAILED, "why"));

        before.after(outcomes, true).write(file);

        CostsFile after = CostsFile.read(file);
        assertThat(after.comments()).containsExactly("# seconds");
        assertThat(after.costs())
                .hasSize(2)
                .containsEntry("case/passed", COST)
                .containsEntry("case/failed", before.costs().get("case/failed"));
        assertThat(before.after(outcomes, false).costs()).containsKey("case/other");
    }

    private Outcome outcome(String job, Status status, String why) {
        return new Outcome(job, Verdict.of(status, why), "its evidence", COST, folder, folder);
    }
}
