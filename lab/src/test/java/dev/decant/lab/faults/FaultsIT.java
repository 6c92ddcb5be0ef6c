package dev.decant.lab.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.nio.file.Path;
import java.util.OptionalInt;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** The short form of every scenario, on as many clusters side by side as the machine has room for. */
class FaultsIT {

    @TestFactory
    Stream<DynamicTest> thePromisesHold() {
        ScenarioRunner runner = new ScenarioRunner(
                ScenarioLength.SHORT, Path.of("target", "faults").toAbsolutePath(), 1, 0, OptionalInt.empty(), false);
        return runner
                .run(Scenario.all(ScenarioLength.SHORT), ScenarioLength.lanesOnThisMachine(), System.out::println)
                .stream()
                .map(result -> DynamicTest.dynamicTest(result.scenario().toString(), () -> {
                    assumeFalse(result.status() == ScenarioResult.Status.SKIPPED, result.summary());
                    assertThat(result.failures())
                            .as("the evidence is in %s", result.evidence())
                            .isEmpty();
                }));
    }
}
