package dev.decant.lab.faults;

import dev.decant.cluster.ClusterException;
import dev.decant.cluster.ClusterShape;
import dev.decant.cluster.LocalCluster;
import dev.decant.lab.bucket.Seaweed;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Runs scenarios on as few clusters as it can. A cluster on which one has failed is not used again.
 *
 * @param dir holds the clusters, and afterwards each scenario's story and any evidence
 * @param seed chooses the operators' and the soak's moves; real processes never repeat a run exactly
 * @param soakMoves how many moves each soak must see promoted
 * @param diskFaults how many faults each scenario of bad disks deals, if not its usual number
 * @param isColdArchived whether {@code cold} is an archive in every scenario
 */
public record ScenarioRunner(
        ScenarioLength form, Path dir, long seed, int soakMoves, OptionalInt diskFaults, boolean isColdArchived) {

    /** An overload would starve the other lanes too, so it runs alone. */
    private static final ReadWriteLock MACHINE = new ReentrantReadWriteLock(true);

    public ScenarioRunner(ScenarioLength form, Path dir, long seed, int soakMoves, OptionalInt diskFaults) {
        this(form, dir, seed, soakMoves, diskFaults, false);
    }

    /** @param lanes how many clusters run side by side */
    public List<ScenarioResult> run(List<Scenario> scenarios, int lanes, Consumer<String> progress) {
        Deque<Scenario> waiting = new ConcurrentLinkedDeque<>(scenarios.stream()
                .sorted(Comparator.comparing(each -> each.layout))
                .toList());
        List<CompletableFuture<List<ScenarioResult>>> running = IntStream.range(0, lanes)
                .mapToObj(lane -> CompletableFuture.supplyAsync(
                        () -> runLane(lane, waiting, progress), task -> new Thread(task).start()))
                .toList();
        return running.stream()
                .flatMap(lane -> lane.join().stream())
                .sorted(Comparator.comparing(ScenarioResult::scenario))
                .toList();
    }

    /** Lanes take from the two ends of the queue, so that few of them have to change their layout. */
    private List<ScenarioResult> runLane(int lane, Deque<Scenario> waiting, Consumer<String> progress) {
        List<ScenarioResult> results = new ArrayList<>();
        Scenario next = take(lane, waiting);
        while (next != null) {
            ScenarioClusterShape layout = next.layout;
            if (layout == ScenarioClusterShape.ARCHIVE_ON_S3 && !Seaweed.isExpected()) {
                results.add(skipped(next, "it needs SeaweedFS"));
                next = take(lane, waiting);
                continue;
            }
            try (FaultCluster faultCluster = up(layout, dir.resolve("cluster-" + lane))) {
                ScenarioResult result;
                do {
                    result = runOne(next, faultCluster, progress);
                    progress.accept(result.toString());
                    results.add(result);
                    next = take(lane, waiting);
                } while (next != null && next.layout == layout && result.status() != ScenarioResult.Status.FAILED);
            } catch (ClusterException e) {
                ScenarioResult result = new ScenarioResult(
                        next, ScenarioResult.Status.FAILED, "no cluster", List.of(e.getMessage()), 0, dir);
                progress.accept(result.toString());
                results.add(result);
                next = take(lane, waiting);
            }
        }
        return results;
    }

    private FaultCluster up(ScenarioClusterShape layout, Path folder) {
        ClusterShape shape = layout.shape(form);
        if (isColdArchived) {
            shape.bucket().archiveIn("cold");
        }
        FaultBucket bucket = new FaultBucket(folder, layout == ScenarioClusterShape.ARCHIVE_ON_S3);
        if (layout == ScenarioClusterShape.ARCHIVE_ON_S3) {
            shape.bucket().use(bucket.config());
        }
        try {
            return new FaultCluster(LocalCluster.up(folder, shape), shape, bucket);
        } catch (ClusterException e) {
            bucket.close();
            throw e;
        }
    }

    private ScenarioResult skipped(Scenario scenario, String why) {
        return new ScenarioResult(scenario, ScenarioResult.Status.SKIPPED, why, List.of(), 0, dir);
    }

    private static Scenario take(int lane, Deque<Scenario> waiting) {
        return lane % 2 == 0 ? waiting.pollFirst() : waiting.pollLast();
    }

    private ScenarioResult runOne(Scenario scenario, FaultCluster faultCluster, Consumer<String> progress) {
        if (scenario.needsMount() && !DataFolderFaults.canMount(dir.resolve("mount-" + scenario))) {
            return skipped(scenario, "it needs the right to mount a small file system");
        }
        Lock machine = scenario == Scenario.OVERLOAD ? MACHINE.writeLock() : MACHINE.readLock();
        machine.lock();
        try {
            return new ScenarioRun(scenario, this, faultCluster, progress).run();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            machine.unlock();
        }
    }
}
