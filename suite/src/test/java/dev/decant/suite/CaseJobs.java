package dev.decant.suite;

import dev.decant.suite.Job.Company;
import dev.decant.suite.Verdict.Status;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The scripted cases, each with a cluster of its own. */
final class CaseJobs {
    private static final String FOLDER = "lab/src/test/cases";
    private static final Pattern HAS_A_CLUSTER = Pattern.compile("(?m)^// cluster: ");
    private static final Pattern STILL_OPEN = Pattern.compile("(?m)^(//|#) expected to fail");
    private static final Pattern MAY_MISS = Pattern.compile("(?m)^(?://|#) may say \"(.+?)\": (.+)");
    private static final List<String> WORD_OF_EXIT_CODE = List.of("ok ", "FAIL ", "UNSURE ");

    private CaseJobs() {}

    static List<Job> in(Path root, Predicate<String> chosen) throws IOException {
        List<Job> jobs = new ArrayList<>();
        for (Path file : scriptsIn(root.resolve(FOLDER))) {
            String script = Files.readString(file);
            String name = file.getFileName().toString().replaceFirst("\\.\\w+$", "");
            boolean isCase = file.toString().endsWith(".sh")
                    || HAS_A_CLUSTER.matcher(script).find();
            if (isCase && chosen.test("case/" + name)) {
                jobs.add(new Job(
                        "case/" + name,
                        Company.USUAL,
                        folder -> List.of("env", "SHORT=1", FOLDER + "/run", name),
                        (exitCode, output) -> judge(script, exitCode, output)));
            }
        }
        return jobs;
    }

    private static List<Path> scriptsIn(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file -> file.toString().matches(".*\\.(js|sh)"))
                    .sorted()
                    .toList();
        }
    }

    static Verdict judge(String script, int exitCode, List<String> output) {
        List<String> verdicts = output.stream()
                .filter(line -> exitCode < WORD_OF_EXIT_CODE.size() && line.startsWith(WORD_OF_EXIT_CODE.get(exitCode)))
                .toList();
        if (verdicts.isEmpty()) {
            return Verdict.missing(exitCode, output);
        }
        String why = verdicts.get(verdicts.size() - 1).replaceFirst("^\\w+ \\S+: ", "");
        if (exitCode == 2) {
            return unsure(script, why);
        }
        if (STILL_OPEN.matcher(script).find()) {
            return Verdict.of(Status.OPEN_BUG, exitCode == 0 ? "it said ok, so its bug may be gone" : why);
        }
        return exitCode == 0 ? Verdict.of(Status.PASSED, "") : Verdict.of(Status.FAILED, why);
    }

    /** A case that never gets to its point tests nothing, and the cause may well be a new bug. */
    private static Verdict unsure(String script, String why) {
        if (why.startsWith("this machine lacks ")) {
            return Verdict.of(Status.EXCUSED, why);
        }
        return MAY_MISS.matcher(script)
                .results()
                .filter(declared -> declared.group(1).equals(why))
                .map(declared -> Verdict.of(Status.EXCUSED, why + ": " + declared.group(2)))
                .findFirst()
                .orElse(Verdict.of(Status.UNSURE, why));
    }
}
