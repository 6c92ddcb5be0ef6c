package dev.decant.suite;

import dev.decant.suite.Job.Company;
import dev.decant.suite.Verdict.Status;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The JUnit classes of every module. Maven runs each job, so that a module's own settings hold. A module's unit tests
 * are one job, but a class has a job to itself if it is an IT, has a slow test, or has a known cost.
 */
final class JavaJobs {
    private static final Pattern MODULE = Pattern.compile("<module>(.+?)</module>");
    /** What Surefire takes for a test, and the ITs. */
    private static final Pattern TEST = Pattern.compile("(Test\\w*|\\w*(Test|Tests|TestCase|IT))\\.java");

    private static final Pattern CLOSING_LINE =
            Pattern.compile("\\[\\w+] Tests run: (\\d+), Failures: (\\d+), Errors: (\\d+), Skipped: (\\d+)");

    private static final int CORES = Runtime.getRuntime().availableProcessors();
    /** Seeds would take every core, and even at a low priority that leaves the clusters beside them no slack. */
    private static final int CORES_OF_A_SIMULATION = 4;

    private JavaJobs() {}

    static List<Job> in(Path root, Predicate<String> chosen, Predicate<String> hasCost) throws IOException {
        List<Job> jobs = new ArrayList<>();
        Matcher modules = MODULE.matcher(Files.readString(root.resolve("pom.xml")));
        while (modules.find()) {
            String module = modules.group(1);
            Path sources = root.resolve(module).resolve("src/test/java");
            List<String> others = new ArrayList<>();
            for (Path file : testsIn(sources)) {
                String type = sources.relativize(file).toString().replaceFirst("\\.java$", "");
                String simple = type.substring(type.lastIndexOf('/') + 1);
                String name = (simple.endsWith("IT") ? "integration/" : "unit/") + module + "/" + simple;
                String text = Files.readString(file);
                if (simple.equals(EverythingIT.class.getSimpleName()) || !chosen.test(name)) {
                    continue;
                }
                boolean isLarge = simple.endsWith("IT") || text.contains("@Tag(\"slow\")") || hasCost.test(name);
                if (isLarge && !text.contains("abstract class " + simple)) {
                    jobs.add(job(name, module, List.of(type)));
                } else {
                    others.add(type);
                }
            }
            if (!others.isEmpty()) {
                jobs.add(job("unit/" + module, module, others));
            }
        }
        return jobs;
    }

    private static List<Path> testsIn(Path sources) throws IOException {
        if (!Files.isDirectory(sources)) {
            return List.of();
        }
        try (Stream<Path> files = Files.walk(sources)) {
            return files.filter(
                            file -> TEST.matcher(file.getFileName().toString()).matches())
                    .sorted()
                    .toList();
        }
    }

    private static Job job(String name, String module, List<String> types) {
        return new Job(
                name,
                Company.USUAL,
                folder -> List.of(
                        "env",
                        "MAVEN_OPTS=-Xmx512m -XX:+UseSerialGC -XX:TieredStopAtLevel=1",
                        System.getProperty("maven.home") + "/bin/mvn",
                        "--batch-mode",
                        "--no-transfer-progress",
                        "--threads=1",
                        "-Dmaven.repo.local=" + System.getProperty("localRepository"),
                        "-Dquick",
                        "-Pbuilt",
                        "-Dtests.cores=" + (module.equals("sim") ? Math.min(CORES, CORES_OF_A_SIMULATION) : CORES),
                        "--projects=" + module,
                        "--also-make",
                        "-Dtest=" + String.join(",", types),
                        "-Dsurefire.failIfNoSpecifiedTests=false",
                        // Surefire deletes this folder in target/ when it ends, so jobs must not share it.
                        "-DtempDir=" + folder.getFileName(),
                        "test"),
                JavaJobs::judge);
    }

    static Verdict judge(int exitCode, List<String> output) {
        int results = output.lastIndexOf("[INFO] Results:");
        for (int line = results + 1; results >= 0 && line < output.size(); line++) {
            Matcher closing = CLOSING_LINE.matcher(output.get(line));
            if (closing.matches()) {
                int run = Integer.parseInt(closing.group(1));
                int failed = Integer.parseInt(closing.group(2)) + Integer.parseInt(closing.group(3));
                int skipped = Integer.parseInt(closing.group(4));
                if (failed > 0) {
                    String why = Verdict.brief(output.subList(results, line).stream()
                            .filter(said -> !said.startsWith("[INFO]"))
                            .toList());
                    return new Verdict(Status.FAILED, run - failed - skipped, failed, skipped, why);
                }
                if (run > 0 && exitCode == 0) {
                    return new Verdict(Status.PASSED, run - skipped, 0, skipped, "");
                }
            }
        }
        List<String> errors =
                output.stream().filter(line -> line.startsWith("[ERROR]")).toList();
        return errors.isEmpty() ? Verdict.missing(exitCode, output) : Verdict.of(Status.FAILED, Verdict.brief(errors));
    }
}
