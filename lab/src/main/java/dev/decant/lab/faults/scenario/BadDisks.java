package dev.decant.lab.faults.scenario;

import dev.decant.cluster.ClusterProcess;
import dev.decant.lab.faults.ProcessLogs;
import dev.decant.lab.faults.ScenarioRun;
import dev.decant.lab.load.Stats;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Rounds of {@link DiskFault}s at random. Each round ends when its nodes have mended themselves, or been mended. */
public final class BadDisks {
    private static final int REPLICAS = 3;

    private final ScenarioRun run;
    /** Apart from the run's, so that a seed always gives the same kinds of fault on the same nodes. */
    private final SplittableRandom random;

    private final Map<DiskFault.Kind, Integer> counts = new TreeMap<>();
    private int drawn;

    private BadDisks(ScenarioRun run) {
        this.run = run;
        this.random = new SplittableRandom(run.runner().seed());
    }

    /** Every set of replicas in every site has one bad disk at a time, and clients should hardly notice. */
    public static void oneAtATime(ScenarioRun run) {
        BadDisks disks = new BadDisks(run);
        run.expectServed("with one bad disk at a time", disks.run(disks::oneInEachSet, 4), 0.99);
    }

    /** Two replicas of the same rows go bad together, often beside a stale third. Their site may then refuse. */
    public static void twoAtOnce(ScenarioRun run) {
        BadDisks disks = new BadDisks(run);
        run.note("with two bad disks at once: " + disks.run(disks::twoInOneSet, 2));
    }

    private Stats run(Supplier<List<DiskFault>> draw, int briefFaults) {
        int wanted = run.runner().diskFaults().orElse(run.form().of(briefFaults, 40));
        Stats served = new Stats();
        for (int done = 0; done < wanted; ) {
            List<DiskFault> faults = draw.get();
            play(faults);
            done += faults.size();
            faults.forEach(fault -> counts.merge(fault.kind(), 1, Integer::sum));
            Stats sample = run.sample();
            served = served.plus(sample);
            run.note("%d faults so far; %s".formatted(done, sample));
        }
        run.note("faults: " + counts);
        return served;
    }

    /** Rows lie on nodes that are next to each other, so every third node shares no rows. */
    private List<DiskFault> oneInEachSet() {
        List<DiskFault> faults = new ArrayList<>();
        for (String site : run.sites()) {
            List<ClusterProcess> nodes = run.faultCluster().nodes(site, "hot");
            for (int index = random.nextInt(REPLICAS); index < nodes.size(); index += REPLICAS) {
                faults.add(prepare(nodes, index));
            }
        }
        return faults;
    }

    private List<DiskFault> twoInOneSet() {
        String site = run.sites().get(random.nextInt(run.sites().size()));
        List<ClusterProcess> nodes = run.faultCluster().nodes(site, "hot");
        int first = random.nextInt(nodes.size());
        // Groups do not overlap as ranges of tokens do, so the other two must be of the first one's three.
        int start = first / REPLICAS * REPLICAS;
        nodes = nodes.subList(start, start + REPLICAS);
        List<DiskFault> faults = List.of(prepare(nodes, first), prepare(nodes, first + 1));
        if (random.nextInt(3) > 0) {
            ClusterProcess third = nodes.get((first + 2) % nodes.size());
            run.faultCluster().kill(third);
            run.pass(2, 5);
            run.faultCluster().revive(List.of(third));
            run.note(third.name() + " has missed some writes");
        }
        return faults;
    }

    /** One of each kind comes first, so that a short run has the gravest, and a long one leaves none out. */
    private DiskFault prepare(List<ClusterProcess> nodes, int index) {
        DiskFault.Kind[] kinds = DiskFault.Kind.values();
        DiskFault.Kind kind = kinds[drawn < kinds.length ? drawn : random.nextInt(kinds.length)];
        drawn++;
        return DiskFault.prepare(
                run, random.split(), kind, nodes.get(index % nodes.size()), nodes.get((index + 1) % nodes.size()));
    }

    private void play(List<DiskFault> faults) {
        List<ClusterProcess> others = new ArrayList<>(run.cluster().processes(ClusterProcess.Role.STORAGE));
        others.removeIf(node -> faults.stream().anyMatch(fault -> fault.befalls(node)));
        ProcessLogs bystanders = new ProcessLogs(run.cluster(), others);
        if (faults.stream().anyMatch(fault -> fault.kind() == DiskFault.Kind.WRITE_AHEAD_LOG_IN_A_CUT)) {
            // So that the damaged log holds writes that some site lacks.
            run.cluster().cut(run.lastSite());
            run.pass(7, 7);
        }
        run.pass(2, 2);
        faults.forEach(fault -> run.note(fault.strike()));
        run.cluster().heal();
        faults.forEach(DiskFault::restart);
        faults.forEach(DiskFault::awaitMended);
        run.endFaults();
        run.expect(!bystanders.contain("replica-joined"), "a node with a good disk had to catch up");
    }
}
