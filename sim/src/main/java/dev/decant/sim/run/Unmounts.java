package dev.decant.sim.run;

import dev.decant.sim.World;
import dev.decant.sim.machine.SeededRandom;
import dev.decant.sim.nodes.SimulatedBucket;
import java.time.Duration;
import java.util.stream.IntStream;

/** Has an empty bucket stand in for the real one now and then, once every site has used that. One that is wrong from the start looks right. */
final class Unmounts {
    private static final double SHARE = 0.4;

    private final World world;
    private final SeededRandom random;
    private final SimulatedBucket bucket;
    private boolean isOver;

    Unmounts(World world) {
        this.world = world;
        this.random = world.random();
        this.bucket = world.nodes().bucket();
    }

    void start() {
        if (random.chance(SHARE)) {
            changeLater();
        }
    }

    private void changeLater() {
        world.timeline().after(random.between(Duration.ofSeconds(8), Duration.ofSeconds(20)), () -> {
            if (!isOver) {
                boolean isGone = random.chance(0.5)
                        && IntStream.range(0, world.sites().size()).allMatch(bucket::isUsedBy);
                world.trace().note("", () -> isGone ? "the bucket is UNMOUNTED" : "the bucket is mounted");
                if (isGone) {
                    bucket.unmount();
                } else {
                    bucket.mount();
                }
                changeLater();
            }
        });
    }

    void stop() {
        isOver = true;
        bucket.mount();
    }
}
