package dev.decant.os;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class ProcessRestartTest {
    /** Its second run takes the port that its first held. */
    static final class Program {
        public static void main(String[] arguments) throws IOException {
            Path port = Path.of(arguments[0]);
            boolean first = Files.notExists(port);
            try (ServerSocket socket = new ServerSocket(
                    first ? 0 : Integer.parseInt(Files.readString(port)), 1, InetAddress.getLoopbackAddress())) {
                Files.writeString(port, Integer.toString(socket.getLocalPort()));
                System.out.println(
                        ProcessHandle.current().pid() + " " + List.of(arguments).subList(1, arguments.length));
                if (first) {
                    new ProcessRestart("--once").now();
                }
            }
        }
    }

    @Test
    @Timeout(120)
    void theSameProcessRunsAgainWithoutItsSocketsOrTheFirstRunsArgument(@TempDir Path folder) throws Exception {
        assumeTrue(System.getProperty("os.name").equals("Linux"));
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        // Else a JVM that starts beside it may hold its file of counters, and it warns on its output.
                        "-XX:-UsePerfData",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Program.class.getName(),
                        folder.resolve("port").toString(),
                        "--once",
                        "--always")
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        assertThat(process.inputReader().lines())
                .containsExactly(process.pid() + " [--once, --always]", process.pid() + " [--always]");
        assertThat(process.waitFor()).isZero();
    }
}
