package dev.decant.lab.faults.scenario;

import dev.decant.client.StorageNode;
import dev.decant.cluster.ClusterProcess;
import dev.decant.lab.faults.ProcessLogs;
import dev.decant.lab.faults.ScenarioRun;
import dev.decant.lab.history.Table;
import dev.decant.lab.load.Load;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A ring grows from three nodes a site to six, loses a rack for a while, and shrinks back node by node. */
public final class GrowingRing {
    private static final Pattern CLONED = Pattern.compile("group (\\w+ on [\\w-]+): (\\d+) bytes");
    private static final double MOST_UNEVEN = 0.15;
    private static final double MOST_COPIED = 1.2;

    private GrowingRing() {}

    public static void run(ScenarioRun run) {
        // Far more than the tables that keep moving, so that the disks can be compared.
        try (Load ballast = run.besides(
                "ballast", List.of(new Table("ballast", "hot", 64, run.form().of(150_000, 1_000_000))))) {
            ballast.createTables();
            ballast.preload();
            run.sites().forEach(site -> growAndShrink(run, new SiteMachines(run, site)));
            ballast.settle(run.limit(ScenarioRun.REPLICATION_SETTLES));
            run.note("the ballast: " + run.expectKept(ballast));
        }
    }

    private static void growAndShrink(ScenarioRun run, SiteMachines site) {
        List<ClusterProcess> first = site.nodes();
        List<ClusterProcess> added = first.stream().map(site::startBeside).toList();
        change(
                run,
                site,
                "grew",
                () -> added.forEach(node -> {
                    site.add(node);
                    site.await(node, "settled");
                }));
        run.await("the disks to be even", () -> unevenness(site) <= MOST_UNEVEN);
        run.note("the disks are within %.1f%% of even".formatted(100 * unevenness(site)));

        List<ClusterProcess> rack = List.of(first.get(0), added.get(0));
        rack.forEach(run.faultCluster()::kill);
        run.pass(5, 30);
        run.faultCluster().revive(rack);
        site.awaitWhole();
        SiteMachines.expectNoFailure(run, "without a rack");

        change(
                run,
                site,
                "shrank",
                () -> added.forEach(node -> {
                    site.drain(node);
                    site.removeOnceDrained(node);
                }));
    }

    /** A replica had to move if it ends on a node that did not have it. */
    private static void change(ScenarioRun run, SiteMachines site, String verb, Runnable orders) {
        Set<String> before = site.replicas();
        ProcessLogs logs = new ProcessLogs(run.cluster(), site.nodes());
        long began = System.nanoTime();
        run.sample();
        orders.run();
        site.awaitWhole();
        Set<String> after = site.replicas();
        Map<String, Long> needed = new HashMap<>();
        long copied = 0;
        for (String line : logs.events("replica-cloned")) {
            Matcher clone = CLONED.matcher(line);
            if (clone.find()) {
                copied += Long.parseLong(clone.group(2));
                needed.put(clone.group(1), Long.parseLong(clone.group(2)));
            }
        }
        needed.keySet().removeIf(it -> before.contains(it) || !after.contains(it));
        long least = needed.values().stream().mapToLong(Long::longValue).sum();
        String figures = "the ring %s in %.1f s, and copied %,d bytes where %,d had to move"
                .formatted(verb, (System.nanoTime() - began) / 1e9, copied, least);
        run.note(figures);
        run.expect(least > 0 && copied <= MOST_COPIED * least, figures);
        SiteMachines.expectNoFailure(run, "while it " + verb);
    }

    private static double unevenness(SiteMachines site) {
        long[] used = site.nodes().stream()
                .mapToLong(it -> site.shown(it).map(StorageNode::usedBytes).orElse(0L))
                .toArray();
        double mean = Arrays.stream(used).average().orElseThrow();
        return Arrays.stream(used)
                .mapToDouble(it -> Math.abs(it / mean - 1))
                .max()
                .orElseThrow();
    }
}
