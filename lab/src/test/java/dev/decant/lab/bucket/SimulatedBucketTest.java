package dev.decant.lab.bucket;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.support.Async;
import dev.decant.sim.World;
import dev.decant.store.port.Bucket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SimulatedBucketTest extends BucketContract {
    private final World world = World.small(1, List.of("east"));
    private final Bucket bucket =
            world.nodes().bucket().seenFrom(world.boot("client", "east")).named("main");

    @Override
    Bucket bucket() {
        return bucket;
    }

    @Override
    Bucket broken() {
        world.nodes().bucket().setDown(true);
        return bucket;
    }

    @Override
    <T> T await(CompletableFuture<T> call) {
        return world.await(call);
    }

    @Test
    void aPutThatHasFailedMayLandLater() {
        Bucket down = broken();
        IntStream.range(0, 20).forEach(it -> await(Async.ended(down.put(folder + it, new byte[1]))));
        int early = world.nodes().bucket().names().size();

        world.runFor(Duration.ofMinutes(3));

        assertThat(world.nodes().bucket().names().size()).isStrictlyBetween(early, 20);
    }
}
