package dev.decant.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.decant.cluster.MachineResources;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** Plays each case of {@code lab/src/test/cases}, on as many clusters side by side as the machine has room for. */
class ScriptedCasesIT {
    private static final Path ROOT = Path.of("..").toAbsolutePath().normalize();
    private static final Path CASES = ROOT.resolve("lab/src/test/cases");
    private static final Path OUTPUT = Path.of("target", "cases").toAbsolutePath();
    private static final Pattern HAS_A_CLUSTER = Pattern.compile("(?m)^// cluster: ");
    private static final Pattern STILL_OPEN = Pattern.compile("(?m)^(//|#) expected to fail");
    private static final int UNSURE = 2;

    private record Verdict(int exitCode, String output) {}

    @TestFactory
    List<DynamicTest> eachSaysOk() throws IOException {
        Files.createDirectories(OUTPUT);
        ExecutorService lanes = Executors.newFixedThreadPool(lanes());
        List<DynamicTest> tests = new ArrayList<>();
        for (Path file : files()) {
            String script = Files.readString(file);
            if (file.toString().endsWith(".sh") || HAS_A_CLUSTER.matcher(script).find()) {
                String name = file.getFileName().toString().replaceFirst("\\.\\w+$", "");
                boolean open = STILL_OPEN.matcher(script).find();
                Future<Verdict> verdict = lanes.submit(() -> play(name));
                tests.add(DynamicTest.dynamicTest(name, () -> judge(verdict.get(), open)));
            }
        }
        lanes.shutdown();
        return tests;
    }

    private static List<Path> files() throws IOException {
        try (Stream<Path> files = Files.list(CASES)) {
            return files.filter(file -> file.toString().matches(".*\\.(js|sh)"))
                    .sorted()
                    .toList();
        }
    }

    private static int lanes() {
        MachineResources machine = MachineResources.ofThisProcess();
        return (int) Math.max(1, Math.min(machine.cores() / 4, machine.memoryMiB() / 8192));
    }

    private static Verdict play(String name) throws IOException, InterruptedException {
        Path log = OUTPUT.resolve(name + ".log");
        ProcessBuilder command = new ProcessBuilder(CASES.resolve("run").toString(), name)
                .directory(ROOT.toFile())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile());
        command.environment().put("DECANT_BUILT", "1");
        int exitCode = command.start().waitFor();
        String output = Files.readString(log);
        output.lines().filter(line -> line.matches("(ok|FAIL|UNSURE) .*")).forEach(System.out::println);
        return new Verdict(exitCode, output);
    }

    private static void judge(Verdict verdict, boolean open) {
        assumeFalse(open, () -> "expected to fail: " + verdict.output());
        assumeFalse(verdict.exitCode() == UNSURE, verdict::output);
        assertThat(verdict.exitCode()).as(verdict.output()).isZero();
    }
}
