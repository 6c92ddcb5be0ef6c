package dev.decant.sim.run;

import static java.util.Objects.requireNonNull;

import dev.decant.mover.nodes.NodeChanges;
import dev.decant.protocol.support.Async;
import dev.decant.sim.machine.Answers;
import dev.decant.sim.nodes.SimulatedNode;
import dev.decant.sim.nodes.SimulatedStore;
import dev.decant.store.format.Group;
import dev.decant.store.format.Standing;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Operators add, drain and remove nodes in the middle of the faults. They never accept a loss. Any of their requests may fail. */
record MachineChanges(Nemesis nemesis, SimulatedStore store) {
    private static final int MOST_NODES = 7;
    private static final long LOOK_EVERY_NANOS = Duration.ofSeconds(2).toNanos();

    /** One like this. */
    CompletableFuture<?> add(SimulatedNode like) {
        if (store.nodesOf(like.self().ring(), like.site()).size() >= MOST_NODES) {
            return Async.done();
        }
        return list(store.addNode(like.self().site(), like.self().ring()));
    }

    /** It also ends a drain. */
    CompletableFuture<?> list(SimulatedNode node) {
        return order(node, "ADDED", changes -> changes.add(node.self()));
    }

    void drain(SimulatedNode node) {
        Answers.detach(order(
                        node,
                        "being DRAINED",
                        changes -> changes.drain(node.self().name()))
                .thenRun(() -> switchOffOnceDrained(node)));
    }

    void replace(SimulatedNode node) {
        Answers.detach(add(node).thenRun(() -> drain(node)));
    }

    /** It returns a little later, with its disk. */
    void removeWhileDown(SimulatedNode node) {
        if (requireNonNull(store.shape().rings().get(node.self().ring())) >= Group.FULL_SEATS) {
            Answers.detach(add(node));
            node.kill();
            Async.whenEnded(remove(node), (removed, failure) -> nemesis.later(nemesis.aWhile(), node::restart));
        }
    }

    private void switchOffOnceDrained(SimulatedNode node) {
        nemesis.later(
                LOOK_EVERY_NANOS,
                () -> Async.whenEnded(
                        store.operator().clientIn(node.site()).nodes().standingOf(node.self()), (standing, failure) -> {
                            if (failure != null) {
                                Answers.reportIfBug(failure);
                            }
                            if (failure != null || standing.stage() == Standing.Stage.DRAINING) {
                                switchOffOnceDrained(node);
                            } else if (standing.stage() == Standing.Stage.DRAINED) {
                                Answers.detach(remove(node)
                                        .thenRun(() -> nemesis.later(
                                                0, () -> nemesis.nodeFaults().switchOff(node))));
                            }
                        }));
    }

    private CompletableFuture<?> remove(SimulatedNode node) {
        return order(
                node,
                "REMOVED",
                changes -> store.operator().remove(changes, node.self().name(), false));
    }

    private CompletableFuture<?> order(
            SimulatedNode node, String what, Function<NodeChanges, CompletableFuture<NodeChanges.Change>> check) {
        return store.operator().order(node, check).thenRun(() -> store.trace().note(node, () -> "is " + what));
    }
}
