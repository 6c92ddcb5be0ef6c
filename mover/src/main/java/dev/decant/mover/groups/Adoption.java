package dev.decant.mover.groups;

import dev.decant.protocol.catalog.CopyTotals;
import dev.decant.protocol.catalog.Fact;
import dev.decant.protocol.catalog.OrderState;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableIncarnation;
import dev.decant.protocol.row.Storage;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * What a new site takes as its own of the steps that the others took without it. It never adopts the switch of an order that has waited
 * for it. Any other order's target has been live here since before the site served, so an adoption does no harm however late it lands.
 *
 * @param others the sites that serve
 */
record Adoption(String site, List<String> others, long micros) {
    /** A switch, and a site whose replicas of the storage have all that it needs. */
    record Switch(OrderState order, String model) {
        Storage storage() {
            return order.order().target().orElseThrow();
        }
    }

    /** The latest that any other site has made, unless this one has made it, or is to make it by itself. */
    Optional<Switch> switchIn(TableIncarnation incarnation) {
        return incarnation.orders().stream()
                .filter(it -> it.reached(Step.PROMOTED) && !it.order().isDeletion() && !incarnation.isGivenUp())
                .takeWhile(it -> !it.hasSwitched(site)
                        && it.confirmation(Step.COPIED, site).isEmpty())
                .flatMap(it -> others.stream().filter(it::hasSwitched).limit(1).map(model -> new Switch(it, model)))
                .findFirst();
    }

    /** A site that had the confirmation, and not a later order, would expire the copy that a rollback needs. */
    List<Fact> factsOf(Switch made, TableIncarnation incarnation) {
        OrderState order = made.order;
        boolean replaces = order.facts().contains(new Fact.Switched(order.rank(), made.model));
        List<Fact> facts = new ArrayList<>();
        if (replaces) {
            facts.add(new Fact.Switched(order.rank(), site));
        }
        if (!replaces || incarnation.top().rank().equals(order.rank())) {
            facts.add(new Fact.Confirmed(
                    order.rank(), Step.PROMOTED, site, micros, made.storage().id(), CopyTotals.NONE));
        }
        return facts;
    }

    /** What keeps the orders that were over from seeming open again. Copies of purged storages are left to {@link GroupTidier}. */
    List<Fact> endsIn(TableIncarnation incarnation) {
        List<Fact> facts = new ArrayList<>();
        for (OrderState order : others.isEmpty() ? List.<OrderState>of() : incarnation.orders()) {
            if (order.retains()
                    && order.retainedBy(others).isEmpty()
                    && !order.retainedBy(List.of(site)).isEmpty()) {
                facts.add(new Fact.Elapsed(order.rank(), site));
            }
            if (order.isFirstStorage(others) && order.hasSwitched(site)) {
                copy(order, Step.MIRRORING).ifPresent(facts::add);
                copy(order, Step.COPIED).ifPresent(facts::add);
            }
            if (order.isPurgedIn(others)
                    && order.confirmation(Step.DROPPED, site).isEmpty()) {
                copy(order, Step.PURGED).ifPresent(facts::add);
            }
        }
        return facts;
    }

    private Optional<Fact> copy(OrderState order, Step step) {
        return order.confirmation(step, others.get(0))
                .filter(it -> order.confirmation(step, site).isEmpty())
                .map(it -> new Fact.Confirmed(it.rank(), step, site, micros, it.primary(), CopyTotals.NONE));
    }
}
