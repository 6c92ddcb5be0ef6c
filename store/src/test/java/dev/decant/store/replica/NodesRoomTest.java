package dev.decant.store.replica;

import static dev.decant.store.replica.TestGroup.SHARD;
import static dev.decant.store.replica.TestGroup.SOON;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.port.WorkPriority;
import dev.decant.store.port.DiskFailure;
import dev.decant.store.port.StoreLimits;
import dev.decant.store.replica.TestGroup.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What the replicas of one node hold together. */
class NodesRoomTest {
    private record Small(long waitingPieceBytes) implements StoreLimits {}

    private final StoreLimits limits = new Small(1_050_000);
    private final TestGroup group = new TestGroup(1, 1, 3, limits);

    private CompletableFuture<Void> load(Node node, Optional<WorkPriority> pace) {
        return node.run().load(List.of(new LocalReplica.Piece(SHARD, group.rows("k", 1, 100_000))), pace);
    }

    @Test
    void heldFillsShareOneBoundAndLeaveRoomForUrgentOnes() {
        RowRoom shared = new RowRoom(limits);
        CompletableFuture<Void> hold = new CompletableFuture<>();
        for (Node node : group.nodes) {
            node.kill();
            node.room = () -> shared;
            node.disk.hold = hold;
            node.start();
            group.awaitVotes(SOON);
        }
        List<CompletableFuture<Void>> loads = new ArrayList<>();
        for (int i = 0; i < 60; i++) {
            loads.add(load(group.node(i % 3), Optional.of(WorkPriority.MOVE)));
        }
        group.loop.await(load(group.node(0), Optional.empty()));
        assertThat(loads.stream().filter(it -> !it.isDone())).hasSize(10);

        hold.complete(null);
        group.loop.pass(SOON);
        group.loop.await(load(group.node(0), Optional.of(WorkPriority.MOVE)));
    }

    @Test
    void writesAreRefusedThoughAHungDiskNeverCloses() {
        Node node = group.node(0);
        LocalReplica run = node.run();
        node.disk.isStalled = true;
        CompletableFuture<Void> write = run.write(SHARD, group.rows("k", 1, 10), true);
        group.loop.pass(SOON);
        CompletableFuture<Void> drained = run.drain();
        node.disk.onFailure.accept(new DiskFailure(DiskFailure.Kind.PASSING, "it stands still", null));
        group.loop.pass(SOON);
        assertThat(write).isCompletedExceptionally();
        assertThat(drained).as("the write may yet land").isNotDone();
    }
}
