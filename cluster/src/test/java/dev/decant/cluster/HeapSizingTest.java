package dev.decant.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class HeapSizingTest {
    @ParameterizedTest
    @CsvSource({
        "--frugal=false, 2, false",
        "--frugal, 64, true",
        "--sites=1, 2, true",
        "--sites=1, 64, false",
        "--secure, 2, false"
    })
    void theMachineDecidesOnlyIfTheOperatorHasNot(String flag, int cores, boolean frugal) {
        ClusterShape shape = CommandLine.populateCommand(new ClusterShape(), flag);
        ClusterShape passedOn = CommandLine.populateCommand(
                new ClusterShape(), shape.toArguments().toArray(String[]::new));
        var machine = new MachineResources(cores, 24 << 10);

        assertThat(new HeapSizing(shape, machine).node().frugal()).isEqualTo(frugal);
        assertThat(new HeapSizing(passedOn, machine).node().frugal()).isEqualTo(frugal);
    }
}
