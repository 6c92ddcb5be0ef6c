package dev.decant.protocol.catalog;

import dev.decant.protocol.Safeguard;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Where one order stands: its furthest step, and all its facts. */
public record OrderState(Order order, Step step, List<Fact> facts) {
    /** From the facts of one rank. Empty if none of them names the order. */
    public static Optional<OrderState> of(List<Fact> facts) {
        Fact.Reached furthest = null;
        for (Fact fact : facts) {
            if (fact instanceof Fact.Reached reached
                    && (furthest == null || reached.step().isAtLeast(furthest.step()))) {
                furthest = reached;
            }
        }
        return Optional.ofNullable(furthest).map(reached -> new OrderState(reached.order(), reached.step(), facts));
    }

    /** This order, with the step and the confirmations of an expiry in place of its own last ones. Only to be shown. */
    OrderState endedBy(OrderState expiry) {
        List<Fact> merged = new ArrayList<>(facts);
        merged.removeIf(fact -> fact instanceof Fact.Confirmed it && it.step().isAtLeast(Step.EXPIRED));
        merged.add(new Fact.Reached(order, expiry.step));
        for (Fact.Confirmed it : expiry.confirmations()) {
            merged.add(new Fact.Confirmed(rank(), it.step(), it.site(), it.micros(), it.primary(), it.tally()));
        }
        return new OrderState(order, expiry.step, merged);
    }

    OrderState unpaused() {
        List<Fact> resumed = new ArrayList<>(facts);
        resumed.addAll(pauses().resumeByHand());
        return new OrderState(order, step, resumed);
    }

    public OrderRank rank() {
        return order.rank();
    }

    public boolean reached(Step other) {
        return step.isAtLeast(other);
    }

    public Optional<Fact.Confirmed> confirmation(Step of, String site) {
        for (Fact fact : facts) {
            if (fact instanceof Fact.Confirmed confirmed
                    && confirmed.step() == of
                    && confirmed.site().equals(site)) {
                return Optional.of(confirmed);
            }
        }
        return Optional.empty();
    }

    public List<Fact.Confirmed> confirmations() {
        return facts.stream()
                .filter(Fact.Confirmed.class::isInstance)
                .map(Fact.Confirmed.class::cast)
                .sorted(Comparator.comparing(Fact.Confirmed::step).thenComparing(Fact.Confirmed::site))
                .toList();
    }

    /** The sites that have yet to confirm the furthest step. */
    public List<String> awaited(List<String> sites) {
        return sites.stream().filter(site -> confirmation(step, site).isEmpty()).toList();
    }

    /** Whether it is a creation that met no rival in any site, and so has nothing to copy or compare. */
    public boolean isFirstStorage(List<String> sites) {
        return order.kind() == Order.Kind.CREATION
                && sites.stream()
                        .allMatch(site -> confirmation(Step.MIRRORING, site).isPresent())
                && confirmations().stream()
                        .allMatch(it ->
                                it.step() != Step.MIRRORING || it.primary().isEmpty());
    }

    /** Whether the site's own confirmation is the only one that may be missing. */
    public boolean isConfirmedOutside(String site, Step of, List<String> sites) {
        return sites.stream()
                .allMatch(other -> other.equals(site) || confirmation(of, other).isPresent());
    }

    public boolean isPurgedIn(List<String> sites) {
        return step == Step.PURGED && awaited(sites).isEmpty();
    }

    /** A promotion that replaces no storage is only confirmed. */
    public boolean hasSwitched(String site) {
        // An order of a release before 0.3.0 has no groups, and counted as switched from its expiry on.
        boolean isOnGroups = order.target().filter(it -> !it.runs().isEmpty()).isPresent();
        return (reached(Step.EXPIRED) && !(isOnGroups && Safeguard.OWN_SWITCH.holds()))
                || facts.contains(new Fact.Switched(rank(), site))
                || facts.stream()
                        .anyMatch(fact -> fact instanceof Fact.Confirmed it
                                && it.step().isAtLeast(Step.PROMOTED)
                                && it.site().equals(site));
    }

    public boolean isHeld() {
        return order.terms().hold() && facts.stream().noneMatch(Fact.Released.class::isInstance);
    }

    /** Whether the old copy is to be kept for a time after the promotion. */
    public boolean retains() {
        return !order.terms().retain().isZero() && facts.stream().noneMatch(Fact.Waived.class::isInstance);
    }

    /** Whether no site has yet timed its retention to the end. */
    public boolean isOwedRetention() {
        return retains() && facts.stream().noneMatch(Fact.Elapsed.class::isInstance);
    }

    /** The sites by whose clocks the old copy must still be kept. */
    public List<String> retainedBy(List<String> sites) {
        return sites.stream()
                .filter(site -> retains() && !facts.contains(new Fact.Elapsed(rank(), site)))
                .toList();
    }

    public Pauses pauses() {
        return Pauses.of(rank(), facts);
    }

    public boolean isPaused() {
        return pauses().isPaused();
    }
}
