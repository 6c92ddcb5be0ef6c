package dev.decant.lab.faults.scenario;

import dev.decant.cluster.ClusterProcess;
import dev.decant.cluster.ClusterProcess.Role;
import dev.decant.lab.bucket.BucketObjects;
import dev.decant.lab.faults.DataFolderFaults;
import dev.decant.lab.faults.ScenarioRun;
import dev.decant.lab.faults.ScenarioTable;
import dev.decant.lab.history.Table;
import dev.decant.lab.load.HttpAnswer;
import dev.decant.lab.load.Load;
import dev.decant.lab.load.Move;
import dev.decant.lab.load.RequestMix;
import dev.decant.lab.load.Stats;
import dev.decant.lab.load.Traffic;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The placement {@code cold} is an archive, so all the operators' moves go into a bucket or out of it. One more table does so while nodes and
 * movers die, a disk is lost, the bucket is away, and its objects are missing or damaged. A table that stays on {@code hot} must not notice.
 */
public final class ArchiveUnderFaults {
    private final ScenarioRun run;
    private final String site;
    private final List<ClusterProcess> nodes;
    private final BucketObjects objects;
    private final Load archived;

    private final ScenarioTable subject;

    private ArchiveUnderFaults(ScenarioRun run, Load archived) {
        this.run = run;
        this.site = run.sites().get(0);
        this.nodes = run.faultCluster().nodes(site, "hot");
        this.objects = BucketObjects.of(run.faultCluster().bucket().config());
        this.archived = archived;

        this.subject = run.subjectOf(archived);
    }

    public static void run(ScenarioRun run) {
        try (Load archived = run.besides(
                        "archived",
                        List.of(new Table("archived", "hot", 4, run.form().of(6_000, 100_000))));
                Load bystander = run.besides("bystander", List.of(new Table("bystander", "hot", 4, 500)))) {
            for (Load each : List.of(archived, bystander)) {
                each.createTables();
                each.preload();
                each.settle(run.limit(ScenarioRun.REPLICATION_SETTLES));
            }
            try (Traffic slow = archived.start(RequestMix.SEARCHING, run.rate() / 2);
                    Traffic quick = bystander.start(RequestMix.PLAIN, run.rate() / 2)) {
                new ArchiveUnderFaults(run, archived).play(slow, quick);
            }
            for (Load each : List.of(archived, bystander)) {
                each.settle(run.limit(ScenarioRun.REPLICATION_SETTLES));
                run.note(each.tables().get(0).name() + ": " + run.expectKept(each));
            }
        }
    }

    private void play(Traffic slow, Traffic quick) {
        moveInBesideDeaths();
        String storage = archived.sightTables().get(0).primary();
        expectOneCopy(storage);
        loseADisk();
        haveAnOutage(slow, quick);
        spoilAnObject(storage);
        moveOutAndBack();
        run.await(
                "the objects of the purged copy to go",
                () -> run.sites().stream().allMatch(it -> objectsOf(storage, it).isEmpty()));
    }

    private Map<String, Long> objectsOf(String storage, String in) {
        Map<String, Long> found = objects.archivedIn(in);
        found.keySet().removeIf(it -> !it.contains(storage));
        return found;
    }

    private void moveInBesideDeaths() {
        run.faultCluster().kill(nodes.get(0));
        Move move = subject.start("cold", false);
        List<ClusterProcess> movers = run.cluster().processes(Role.MOVER, site);
        movers.forEach(run.faultCluster()::kill);
        run.faultCluster().revive(movers);
        subject.await(move, "purged");
        run.endFaults();
    }

    /** The last site has had no fault. */
    private void expectOneCopy(String storage) {
        List<Long> bytes = run.sites().stream()
                .map(it -> objectsOf(storage, it).values().stream()
                        .mapToLong(Long::longValue)
                        .sum())
                .toList();
        run.note("bytes in the bucket, by site: " + bytes);
        long least = Collections.min(bytes);
        run.expect(
                least > 0 && Collections.max(bytes) < least * 5 / 4, "a site has no copy, or a second one: " + bytes);
    }

    private void loseADisk() {
        run.faultCluster().kill(nodes.get(1));
        new DataFolderFaults(nodes.get(1)).empty();
        run.endFaults();
        run.faultCluster().kill(nodes.get(2));
        archived.audit();
        run.endFaults();
    }

    private void haveAnOutage(Traffic slow, Traffic quick) {
        run.faultCluster().bucket().setAway(true);
        slow.sample();
        quick.sample();
        run.pass(10, 45);
        Stats refused = slow.sample();
        run.note("the archived table, without its bucket: " + refused);
        run.expect(refused.failed() > 0, "no request has failed without the bucket");
        Stats served = quick.sample();
        run.note("the table beside it: " + served);
        run.expect(served.requests() > 0 && served.failed() == 0, "a table on hot has noticed the bucket: " + served);
        run.faultCluster().bucket().setAway(false);
        archived.audit();
    }

    /**
     * The other sites go on writing the keys of that object. It stays bad while this site has no mover. Nobody puts it back, and a repair
     * ends only once it is mended, and this site has all of their writes.
     */
    private void spoilAnObject(String storage) {
        Map.Entry<String, Long> largest =
                Collections.max(objectsOf(storage, site).entrySet(), Map.Entry.comparingByValue());
        String name = largest.getKey();
        byte[] bytes = objects.bucket()
                .get(name, 0, largest.getValue().intValue())
                .join()
                .orElseThrow();
        List<ClusterProcess> movers = run.cluster().processes(Role.MOVER, site);
        movers.forEach(run.faultCluster()::kill);
        objects.bucket().delete(name).join();
        expectScanFails(name + " is missing");
        run.pass(3, 20);
        bytes[bytes.length / 2] ^= 1;
        objects.bucket().put(name, bytes).join();
        expectScanFails(name + " is damaged");
        run.faultCluster().revive(movers);
        archived.repair();
        archived.audit();
    }

    private void expectScanFails(String cause) {
        HttpAnswer[] last = {null};
        String[] cursor = {""};
        do {
            last[0] = archived.clients()
                    .get(0)
                    .site()
                    .call("GET", "/v1/tables/archived/docs?limit=500" + cursor[0], "")
                    .join();
            cursor[0] = "&cursor=" + last[0].json().path("cursor").asText("");
        } while (last[0].ok() && !cursor[0].endsWith("="));
        run.expect(
                last[0].status() == 503 && last[0].toString().contains(cause),
                "a scan does not say that " + cause + ": " + last[0].status());
    }

    /** It leaves across an outage, is rolled back into the archive, and leaves again while a node is paused. */
    private void moveOutAndBack() {
        run.faultCluster().bucket().setAway(true);
        Move out = subject.start("hot", Optional.of("1h"), false);
        run.pass(4, 20);
        run.faultCluster().bucket().setAway(false);
        Move back = subject.await(subject.cancel(subject.await(out, "promoted")), "promoted");
        archived.audit();
        subject.tell(back, "expire");
        subject.await(back, "purged");
        run.cluster().pause(nodes.get(2).name());
        subject.await(subject.start("hot", false), "purged");
        run.endFaults();
    }
}
