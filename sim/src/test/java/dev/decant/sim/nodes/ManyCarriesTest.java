package dev.decant.sim.nodes;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.port.WorkPriority;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Version;
import dev.decant.protocol.support.Async;
import dev.decant.sim.World;
import dev.decant.store.call.ReplicaCalls;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.Shard;
import dev.decant.store.port.StoreLimits;
import dev.decant.store.transfer.Errands;
import dev.decant.store.transfer.TransferCalls;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ManyCarriesTest {
    private static final int PAGE_BYTES = 10_000;

    private record SmallPages(int pageBytes) implements StoreLimits {}

    private final World world = StoreWorld.founded(1, SimulatedStore.Shape.of(1, new SmallPages(PAGE_BYTES)), "east");
    private final StoreClient client = world.nodes().clientIn(0);

    private Shard shardWithAPage(int number) {
        Shard shard = new Shard(world.nodes().groupsOf("hot").get(0), "%032x".formatted(0x100 + number), HashRange.ALL);
        Row row = Row.document(Key.of("k" + number), new Version(1, 1), new byte[PAGE_BYTES]);
        world.await(
                client.quorums().askAll(shard.group(), "east", TransferCalls.OPEN, new TransferCalls.Open(shard, "t")));
        world.await(client.quorums()
                .askAll(shard.group(), "east", ReplicaCalls.WRITE, new ReplicaCalls.Write(shard, List.of(row), true)));
        return shard;
    }

    @Test
    void aNodeHoldsThePagesOfOnlyAFew() {
        world.await(client.charters().get());
        List<Shard> shards =
                IntStream.range(0, 60).mapToObj(this::shardWithAPage).toList();
        Shard keeper = shardWithAPage(60);
        CompletableFuture<Void> release = new CompletableFuture<>();
        int[] pages = {0};
        world.nodes().network().intercept(call -> {
            if (call.call().kind().equals(TransferCalls.KEEP)) {
                pages[0]++;
                call.holdAnswer(release::thenRun);
            }
            return false;
        });
        Errands errands = new Errands(client.quorums().patient(), client.limits());
        CompletableFuture<?> carried = Async.map(
                shards,
                shard -> client.quorums()
                        .groups()
                        .group(shard.group())
                        .thenCompose(group -> errands.run(
                                group.candidatesIn("east").get(0),
                                TransferCalls.CARRY,
                                new TransferCalls.Carry(shard, List.of(keeper), false, WorkPriority.REPAIR, 0),
                                () -> true)));
        world.runFor(ofSeconds(3));
        assertThat(pages[0]).isBetween(8, 16);

        release.complete(null);
        world.await(carried);
        assertThat(pages[0]).isEqualTo(shards.size());
    }
}
