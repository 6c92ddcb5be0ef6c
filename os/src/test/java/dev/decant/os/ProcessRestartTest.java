package dev.decant.os;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import sun.misc.Signal;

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
        Process process = start(Program.class, folder.resolve("port").toString(), "--once", "--always");
        assertThat(process.inputReader().lines())
                .containsExactly(process.pid() + " [--once, --always]", process.pid() + " [--always]");
        assertThat(process.waitFor()).isZero();
    }

    /** Its stop never ends by itself. It asks to start again within that stop, or as soon as it has sent the signal. */
    static final class StoppingProgram {
        public static void main(String[] arguments) {
            System.out.println("started");
            if (List.of(arguments).contains("--once")) {
                ProcessRestart restart = new ProcessRestart("--once");
                CompletableFuture<Void> stopping = new CompletableFuture<>();
                Runtime.getRuntime().addShutdownHook(new Thread(() -> {
                    stopping.complete(null);
                    new CompletableFuture<Void>().join();
                }));
                Signal.raise(new Signal("TERM"));
                if (arguments[0].equals("within")) {
                    stopping.join();
                }
                restart.now();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"within", "at-once"})
    @Timeout(120)
    void aProcessThatWasToldToStopEndsInstead(String when) throws Exception {
        assumeTrue(System.getProperty("os.name").equals("Linux"));
        Process process = start(StoppingProgram.class, when, "--once");

        assertThat(process.inputReader().lines()).containsExactly("started");
        assertThat(process.waitFor()).isNotZero();
    }

    private static Process start(Class<?> program, String... arguments) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                // Else a JVM that starts beside it may hold its file of counters, and it warns on its output.
                "-XX:-UsePerfData",
                "-cp",
                System.getProperty("java.class.path"),
                program.getName()));
        command.addAll(List.of(arguments));
        return new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
    }
}
