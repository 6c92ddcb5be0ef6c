package dev.decant.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.bulk.BulkNode.Load;
import dev.decant.bulk.BulkNode.StorageRef;
import dev.decant.bulk.RangeOwnership.Run;
import dev.decant.bulk.wire.RpcAddress;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Storage;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoadPlanTest {
    private static final long MIB = 1 << 20;

    @ParameterizedTest
    @CsvSource({"1,1,1", "16,256,128", "256,16,128", "16,64,10", "2,4,190"})
    void everyHashIsInOneLoadForItsOwnReplicas(int fromShards, int toShards, int mebibytes) {
        LoadPlan plan = plan(storage("hot", 6, fromShards), storage("hot", 6, toShards), mebibytes * MIB);

        List<HashRange> ranges =
                plan.loads().stream().flatMap(load -> load.ranges().stream()).toList();
        assertThat(HashRange.union(ranges)).containsExactly(HashRange.ALL);
        assertThat(ranges.stream().mapToDouble(HashRange::fraction).sum()).isEqualTo(1);
        for (Load load : plan.loads()) {
            ReplicaReader target = plan.chunk().target();
            assertThat(target.layout().cut(load.ranges()))
                    .allMatch(piece -> target.holders(piece).equals(load.targets()));
        }
    }

    @Test
    void aSmallTableMakesOneFileForEachSetOfReplicas() {
        assertThat(plan(storage("hot", 6, 16), storage("hot", 6, 64), 30 * MIB).loads())
                .hasSize(6);
    }

    @Test
    void aLargeShardHasAFileOfItsOwnWhichASourceReplicaBuilds() {
        LoadPlan plan = plan(storage("hot", 6, 4), storage("cold", 3, 4), 128 * MIB);

        assertThat(plan.loads())
                .hasSize(4)
                .allSatisfy(load -> assertThat(cheapest(plan, load))
                        .isIn(plan.chunk()
                                .source()
                                .holders(load.ranges().get(0))
                                .replicas()));
    }

    @Test
    void aReplicaOfBothStoragesIsCheapest() {
        LoadPlan plan = plan(storage("hot", 4, 1), storage("hot", 4, 8), 256 * MIB);

        assertThat(plan.loads())
                .allSatisfy(load -> assertThat(cheapest(plan, load))
                        .isIn(plan.chunk().source().holders(HashRange.ALL).replicas())
                        .isIn(load.targets().replicas()));
    }

    @Test
    void aMachineWithoutClientsIsAskedFirstAndTheReplicasAfterIt() {
        RpcAddress dedicated = new RpcAddress("builder", 1);
        ChunkPlan chunk =
                plan(storage("hot", 6, 16), storage("hot", 6, 256), 128 * MIB).chunk();
        LoadPlan plan = new LoadPlan(chunk, List.of(dedicated));

        assertThat(plan.loads()).hasSize(6).allSatisfy(load -> {
            assertThat(cheapest(plan, load)).isEqualTo(dedicated);
            assertThat(plan.builders(load)).containsAll(load.targets().replicas());
        });
    }

    @Test
    void aBusyNodeIsAskedAfterADearerOne() {
        RpcAddress cheap = new RpcAddress("cheap", 1);
        RpcAddress dear = new RpcAddress("dear", 1);
        List<RpcAddress> both = List.of(cheap, dear);
        NodeConnections nodes = new NodeConnections(address -> null);

        List<RpcAddress> whileBusy = nodes.ask(cheap, node -> nodes.byPreference(both, it -> 3 + both.indexOf(it)));

        assertThat(whileBusy).containsExactly(dear, cheap);
        assertThat(nodes.byPreference(both, it -> 3 + both.indexOf(it))).containsExactly(cheap, dear);
    }

    private static RpcAddress cheapest(LoadPlan plan, Load load) {
        return Collections.min(plan.builders(load), Comparator.comparingDouble(node -> plan.cost(load, node)));
    }

    private static LoadPlan plan(ReplicaReader source, ReplicaReader target, long bytes) {
        return new LoadPlan(new ChunkPlan(source, target, HashRange.ALL, bytes >> 10, bytes), List.of());
    }

    /** Each shard lies on three neighbours of the ring. */
    private static ReplicaReader storage(String ring, int nodes, int shards) {
        Storage storage = new Storage("0".repeat(32), ring, shards);
        Random random = new Random(shards);
        List<Run> runs = IntStream.range(0, shards)
                .mapToObj(shard -> {
                    int first = random.nextInt(nodes);
                    List<RpcAddress> replicas = IntStream.range(first, first + 3)
                            .map(node -> node % nodes)
                            .sorted()
                            .mapToObj(node -> new RpcAddress(ring + node, 1))
                            .toList();
                    return new Run(storage.rangeOf(shard), new ShardOwners(replicas, 2, List.of()));
                })
                .toList();
        return new ReplicaReader(new StorageRef(ring, storage), new RangeOwnership(runs), null, null);
    }
}
