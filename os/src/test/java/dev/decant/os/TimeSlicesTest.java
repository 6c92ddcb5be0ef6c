package dev.decant.os;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class TimeSlicesTest {
    private static final Path SELF = Path.of("/proc/thread-self/sched");

    @Test
    void aThreadGetsTheShortSliceAndKeepsItsPriority() throws IOException {
        String[] kernel = System.getProperty("os.version").split("\\D");
        assumeTrue(Files.exists(SELF) && 100 * Integer.parseInt(kernel[0]) + Integer.parseInt(kernel[1]) >= 612);
        String priority = field("prio");

        TimeSlices.favourRequests();

        assertThat(field("se.slice")).isEqualTo("100000");
        assertThat(field("prio")).isEqualTo(priority);
    }

    private static String field(String name) throws IOException {
        return Files.readAllLines(SELF).stream()
                .filter(line -> line.startsWith(name + " "))
                .map(line -> line.substring(line.indexOf(':') + 1).strip())
                .findFirst()
                .orElseThrow();
    }
}
