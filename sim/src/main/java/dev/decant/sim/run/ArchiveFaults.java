package dev.decant.sim.run;

import dev.decant.sim.World;
import dev.decant.sim.check.RecoveryChecks;
import dev.decant.sim.machine.SeededRandom;
import dev.decant.sim.nodes.Member;
import dev.decant.sim.nodes.SimulatedBucket;
import dev.decant.sim.nodes.Trio;
import dev.decant.store.format.ShardRecord;
import dev.decant.store.format.ShardState;
import java.time.Duration;
import java.util.List;

/** Has an archive's bucket be slow, fail, land puts late, deny that it has objects and lose them. In the end no purged copy may have any left. */
final class ArchiveFaults {
    private final World world;
    private final SeededRandom random;
    private final SimulatedBucket bucket;
    private final LostObjects lost;
    private boolean isOver;

    ArchiveFaults(World world) {
        this.world = world;
        this.random = world.random();
        this.bucket = world.nodes().bucket();
        this.lost = new LostObjects(world);
    }

    void start() {
        bucket.setFaults(Duration.ofMillis(random.oneOf(5, 50, 1_000)), random.oneOf(0.0, 0.0, 0.02, 0.2));
        if (random.chance(0.4)) {
            repeat(() -> bucket.setDown(random.chance(0.3)));
        }
        if (random.chance(0.6)) {
            repeat(this::loseSome);
            // Most copies are purged within seconds of their fills, so the loss has to be aimed.
            world.backend().onWrite(call -> {
                if (!isOver && !call.steps().isEmpty() && random.chance(0.05)) {
                    loseSome();
                }
            });
        }
        if (random.chance(0.4)) {
            repeat(() -> {
                bucket.showAll();
                bucket.archived().stream().filter(any -> random.chance(0.3)).forEach(bucket::hide);
            });
        }
    }

    private void loseSome() {
        bucket.archived().stream().filter(any -> random.chance(0.3)).forEach(lost::destroy);
    }

    private void repeat(Runnable action) {
        world.timeline().after(random.between(Duration.ofMillis(1), Duration.ofSeconds(20)), () -> {
            if (!isOver) {
                action.run();
                repeat(action);
            }
        });
    }

    void stop() {
        isOver = true;
        lost.putBackWhatStaysNeeded();
        bucket.showAll();
        bucket.setDown(false);
        bucket.setFaults(Duration.ofMillis(5), 0);
    }

    void check(RecoveryChecks ending) {
        ending.eventually("objects-go", this::leftOver);
    }

    /** A site keeps its objects while one of its replicas is dead, or has a folder that waits for an operator. */
    private String leftOver() {
        for (Trio trio : world.nodes().trios().all()) {
            List<Member> members = trio.members();
            if (world.backend().isFenced(members.get(0).node().site())
                    || members.stream()
                            .anyMatch(it -> it.node().isDead()
                                    || it.node()
                                            .drive()
                                            .remainsOf(it.id())
                                            .findAny()
                                            .isPresent())) {
                continue;
            }
            List<Member> voters =
                    members.stream().filter(it -> it.vote().isPresent()).toList();
            for (Member voter : voters) {
                for (ShardRecord record : voter.folder().image().shards()) {
                    List<String> left = bucket.archived(voter.id().site(), record.shard());
                    if (record.state() == ShardState.PURGED && !left.isEmpty()) {
                        return voter + " has purged " + record.shard() + ", and the bucket still has " + left;
                    }
                }
            }
        }
        return "";
    }
}
