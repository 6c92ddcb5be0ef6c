package dev.decant.sim.check;

import dev.decant.operations.batch.MoveBatch;
import dev.decant.operations.plan.MovePlan;
import dev.decant.protocol.catalog.Fact;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.OrderRank;
import dev.decant.protocol.catalog.Step;
import dev.decant.sim.World;
import dev.decant.sim.store.Call;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Once a site has shown that a batch has ended, it begins no move of that batch. An order that was on its way may still
 * land, but must never come as far as clients.
 */
public final class BatchChecker {
    private record Ended(String site, String batch) {}

    private final World world;
    private final Map<String, Set<String>> digests = new HashMap<>();
    private final Set<Ended> ended = new HashSet<>();
    private final Map<OrderRank, Boolean> begunLate = new HashMap<>();

    public BatchChecker(World world) {
        this.world = world;
        world.backend().onWrite(call -> world.check(() -> sent(call)));
    }

    public void drafted(MovePlan plan) {
        digests.computeIfAbsent(plan.name(), first -> new HashSet<>()).add(plan.digest());
    }

    public void shown(String site, MoveBatch batch) {
        if (batch.hasEnded()) {
            ended.add(new Ended(site, batch.header().name()));
        }
    }

    private void sent(Call call) {
        for (Fact.Reached fact : call.steps()) {
            Order order = fact.order();
            String batch = order.terms().batch();
            // A rival plan may be accepted under the name after the first has ended.
            if (digests.getOrDefault(batch, Set.of()).size() != 1) {
                continue;
            }
            if (fact.step() == Step.CREATED) {
                begunLate.putIfAbsent(
                        order.rank(),
                        ended.contains(new Ended(world.sites().get(call.caller().site()), batch)));
            } else if (fact.step() == Step.COPIED && begunLate.getOrDefault(order.rank(), false)) {
                throw new Violation(
                        "batches",
                        "move %s of %s began after its batch %s had ended",
                        order.moveId(),
                        call.table(),
                        batch);
            }
        }
    }
}
