package dev.decant.sim.nodes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.mover.config.Limits;
import dev.decant.protocol.row.Amendments;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.PatchedFields;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Version;
import dev.decant.protocol.support.Async;
import dev.decant.sim.World;
import dev.decant.store.format.Group;
import dev.decant.store.format.Shard;
import dev.decant.store.replica.LocalReplica;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class LargeMergesTest {
    /** These merges change nothing, so no sync lies between them. */
    @Test
    void theLoopIsFreeBetweenMergesIntoAMuchPatchedRow() {
        StoreWorld store = StoreWorld.small(Limits.STANDARD, "east");
        World world = store.world();
        store.create("t", "hot", 1);
        SimulatedNode node = store.node("east-hot1");
        LocalReplica replica = node.node().replicas().stream()
                .filter(it ->
                        !Group.isCatalog(it.self().id().group()) && !it.shards().isEmpty())
                .findFirst()
                .orElseThrow();
        Shard shard = replica.shards().get(0).shard();
        int[] tasks = {0};
        node.machine().afterEachTask(() -> tasks[0]++);
        world.await(replica.write(shard, List.of(withRemovedNames(100_000)), false));

        List<Integer> endedIn = world.await(Async.map(
                Collections.nCopies(6, withRemovedNames(1)),
                older -> replica.write(shard, List.of(older), false).thenApply(merged -> tasks[0])));

        assertThat(endedIn).doesNotHaveDuplicates();
    }

    private static Row withRemovedNames(int count) {
        Row plain = Row.document(Key.of("k"), new Version(1, 1), new byte[] {'{', '}'});
        Map<String, Amendments.Field> fields = new TreeMap<>();
        for (int name = 0; name < count; name++) {
            fields.put("name" + name, new Amendments.Field(2, 0, new byte[0]));
        }
        return Row.amended(
                plain.key(),
                plain.version(),
                new Amendments(
                        Amendments.NO_TURN,
                        plain.cell(),
                        Amendments.Deadline.NONE,
                        new TreeMap<>(Map.of(0, 2L)),
                        PatchedFields.of(fields)));
    }
}
