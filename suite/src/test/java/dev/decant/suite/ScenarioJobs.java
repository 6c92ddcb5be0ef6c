package dev.decant.suite;

import dev.decant.lab.faults.Scenario;
import dev.decant.lab.faults.ScenarioClusterShape;
import dev.decant.lab.faults.ScenarioLength;
import dev.decant.suite.Job.Company;
import dev.decant.suite.Verdict.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The short form of every fault scenario. */
final class ScenarioJobs {
    /** Sharing a cluster saves its start, and has a scenario meet what earlier faults left behind. */
    private static final int ON_ONE_CLUSTER = 3;

    private ScenarioJobs() {}

    static List<Job> of(Predicate<String> chosen) {
        List<Scenario> scenarios = new ArrayList<>(Scenario.all(ScenarioLength.SHORT));
        scenarios.removeIf(each -> !chosen.test("scenario/" + each));
        List<Job> jobs = new ArrayList<>();
        if (scenarios.remove(Scenario.OVERLOAD)) {
            jobs.add(job(List.of(Scenario.OVERLOAD), Company.ALONE));
        }
        // It searches every file of its nodes, and takes too long to follow another.
        if (scenarios.remove(Scenario.ERASURE)) {
            jobs.add(job(List.of(Scenario.ERASURE), Company.USUAL));
        }
        // It mostly waits for tables to go idle.
        if (scenarios.remove(Scenario.WEEK)) {
            jobs.add(job(List.of(Scenario.WEEK), Company.USUAL));
        }
        for (ScenarioClusterShape layout : ScenarioClusterShape.values()) {
            List<Scenario> alike =
                    scenarios.stream().filter(each -> each.layout == layout).toList();
            for (int first = 0; first < alike.size(); first += ON_ONE_CLUSTER) {
                jobs.add(job(alike.subList(first, Math.min(first + ON_ONE_CLUSTER, alike.size())), Company.USUAL));
            }
        }
        return jobs;
    }

    private static Job job(List<Scenario> scenarios, Company company) {
        List<String> names = scenarios.stream().map(Scenario::toString).toList();
        return new Job(
                "scenario/" + String.join("+", names),
                company,
                folder -> Stream.concat(
                                Stream.of("./decant", "lab", "faults", "--short", "--seed=1", "--dir=" + folder),
                                names.stream())
                        .toList(),
                (exitCode, output) -> judge(names, exitCode, output));
    }

    static Verdict judge(List<String> names, int exitCode, List<String> output) {
        // Each result is told twice: as it comes, and at the end.
        List<String> results = output.stream()
                .filter(line -> line.matches("(PASSED|FAILED|SKIPPED) [\\w-]+: .*|  - .*|  see .*"))
                .distinct()
                .toList();
        int passed = count(results, "PASSED ");
        int failed = count(results, "FAILED ");
        int skipped = count(results, "SKIPPED ");
        if (failed == 0 && (exitCode != 0 || passed + skipped != names.size())) {
            return Verdict.missing(exitCode, output);
        }
        Status status = failed > 0 ? Status.FAILED : skipped > 0 ? Status.EXCUSED : Status.PASSED;
        List<String> why =
                results.stream().filter(line -> !line.startsWith("PASSED ")).toList();
        return new Verdict(status, passed, failed, skipped, Verdict.brief(why));
    }

    private static int count(List<String> lines, String start) {
        return (int) lines.stream().filter(line -> line.startsWith(start)).count();
    }
}
