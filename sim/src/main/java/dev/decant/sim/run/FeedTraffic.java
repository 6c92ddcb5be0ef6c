package dev.decant.sim.run;

import dev.decant.protocol.row.Storage;
import dev.decant.sim.World;
import dev.decant.sim.check.ErasureChecker;
import dev.decant.sim.check.FeedConsumer;
import dev.decant.sim.check.InvariantChecker;
import dev.decant.sim.check.RecoveryChecks;
import dev.decant.sim.machine.Answers;
import dev.decant.sim.machine.SeededRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** In half of the sites, a consumer that reads a feed now and then, and whose acks are lost, late or repeated. */
final class FeedTraffic {
    private final World world;
    private final ErasureChecker erasures;
    private final SeededRandom random;
    private final List<FeedConsumer> consumers = new ArrayList<>();
    private boolean isOver;

    FeedTraffic(InvariantChecker checker, List<String> tables) {
        world = checker.deployment().world();
        random = world.random();
        erasures = checker.erasures();
        for (int site = 0; site < world.sites().size(); site++) {
            if (random.chance(0.5)) {
                consumers.add(new FeedConsumer(checker, site, random.oneOf("", "", tables.get(0)), tables));
            }
        }
    }

    /** The slowest are several moves behind. */
    void start() {
        consumers.forEach(consumer -> keepReading(consumer, Duration.ofSeconds(random.oneOf(2, 8, 100))));
    }

    void stop() {
        isOver = true;
    }

    void check(RecoveryChecks ending, Map<String, Optional<Storage>> primaries) {
        consumers.forEach(consumer -> consumer.expectAll(ending, primaries));
        ending.eventually("erased", () -> {
            String complaint = erasures.unfinished(primaries);
            if (!complaint.isEmpty()) {
                consumers.stream().filter(FeedConsumer::hasFeed).forEach(it -> Answers.detach(it.drain()));
            }
            return complaint;
        });
        consumers.forEach(FeedConsumer::expectService);
    }

    private void keepReading(FeedConsumer consumer, Duration longestGap) {
        later(consumer.hasFeed() ? longestGap : Duration.ofSeconds(4), () -> {
            if (consumer.hasFeed()) {
                read(consumer);
            } else {
                Answers.detach(consumer.create());
            }
            keepReading(consumer, longestGap);
        });
    }

    private void read(FeedConsumer consumer) {
        int segments = random.oneOf(1, 1, 1, 2);
        Answers.detach(consumer.read(
                        random.nextInt(segments),
                        segments,
                        random.oneOf(1, 3, 100, 100),
                        Duration.ofMillis(random.oneOf(0, 0, 1_000)))
                .thenAccept(page -> {
                    for (int left = random.oneOf(0, 1, 1, 1, 2); left > 0; left--) {
                        later(
                                Duration.ofMillis(random.oneOf(10, 10, 10_000)),
                                () -> Answers.detach(consumer.acknowledge(page)));
                    }
                }));
    }

    private void later(Duration atMost, Runnable action) {
        world.timeline().after(random.nextLong(atMost.toNanos()), () -> {
            if (!isOver) {
                action.run();
            }
        });
    }
}
