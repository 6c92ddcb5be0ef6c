package dev.decant.sim.wide;

import dev.decant.sim.World;
import dev.decant.sim.check.Violation;
import java.time.Duration;
import java.util.Map;
import java.util.function.Supplier;

/** Holds many things to their deadlines at once, while the world runs on. */
record Watch(World world, Map<String, Long> counts) {
    static final Duration PATIENCE = Duration.ofMinutes(4);

    private static final Duration LOOK_EVERY = Duration.ofSeconds(1);

    /** The complaint must end within minutes. */
    void expect(Supplier<String> complaint, Runnable then) {
        look(complaint, then, world.timeline().now() + PATIENCE.toNanos());
    }

    private void look(Supplier<String> complaint, Runnable then, long deadline) {
        world.timeline().after(LOOK_EVERY.toNanos(), () -> {
            String left = complaint.get();
            if (left.isEmpty()) {
                then.run();
            } else if (world.timeline().now() > deadline) {
                throw new Violation("P4", "after %d minutes with every quorum up, %s", PATIENCE.toMinutes(), left);
            } else {
                look(complaint, then, deadline);
            }
        });
    }

    void keepDoing(Duration meanGap, Runnable action) {
        world.timeline().after(world.random().nextLong(2 * meanGap.toNanos()), () -> {
            action.run();
            keepDoing(meanGap, action);
        });
    }

    void count(String what) {
        counts.merge(what, 1L, Long::sum);
    }

    /** Counts a figure under the next multiple of the step, so that the runs of a campaign add up to a histogram. */
    void countUpTo(String format, double figure, int step) {
        count(format.formatted(step * (long) Math.ceil(figure / step)));
    }
}
