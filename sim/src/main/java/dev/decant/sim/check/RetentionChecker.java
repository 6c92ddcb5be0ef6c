package dev.decant.sim.check;

import static java.util.Objects.requireNonNull;

import dev.decant.protocol.catalog.Fact;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.OrderRank;
import dev.decant.protocol.catalog.OrderState;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableFacts;
import dev.decant.protocol.row.Storage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Checks that no order gives up the old copy of a promoted move before its retention has ended: a site has said
 * so, an operator has waived it, or the table has gone back to that copy. And that no site says so, of a move or of a
 * deletion, before the time has truly passed.
 */
final class RetentionChecker {
    /** The fastest clock of the simulator. */
    private static final double FASTEST_RATE = 1.05;

    private final Map<OrderRank, Long> promotedNanos = new TreeMap<>();
    private final Map<OrderRank, Order> promoted = new TreeMap<>();
    private final List<Fact.Confirmed> confirmedPromotions = new ArrayList<>();
    private final Map<OrderRank, Set<String>> sweptFrom = new TreeMap<>();
    private final Set<OrderRank> lostPromotions = new HashSet<>();
    private final Set<OrderRank> ended = new HashSet<>();
    private final Set<OrderRank> dropped = new HashSet<>();

    /**
     * @param nanos true time
     * @param remains whether the other sites still hear that one
     */
    void sent(Fact fact, long nanos, Predicate<String> remains) {
        if (fact instanceof Fact.Elapsed it) {
            expectPassed(it, nanos);
        }
        if (fact instanceof Fact.Elapsed || fact instanceof Fact.Waived) {
            ended.add(fact.rank());
        } else if (fact instanceof Fact.Confirmed it && it.step() == Step.MIRRORING) {
            sweptFrom.computeIfAbsent(it.rank(), rank -> new HashSet<>()).add(it.primary());
        } else if (fact instanceof Fact.Confirmed it && it.step() == Step.PROMOTED) {
            if (!lostPromotions.contains(it.rank())) {
                confirmedPromotions.add(it);
            }
        } else if (fact instanceof Fact.Reached it && it.step() == Step.PROMOTED) {
            promoted.put(it.rank(), it.order());
            promotedNanos.putIfAbsent(it.rank(), nanos);
            lostPromotions.remove(it.rank());
        } else if (fact instanceof Fact.Reached it && it.step() == Step.DROPPED && dropped.add(it.rank())) {
            if (!it.order().isDeletion() && remains.test(it.order().origin().site())) {
                confirmedPromotions.stream()
                        .filter(promotion -> remains.test(promotion.site()))
                        .map(promotion -> promoted.get(promotion.rank()))
                        .filter(move -> move != null
                                && move.rank().incarnation() == it.rank().incarnation())
                        .forEach(move -> expectKept(move, it.order()));
            }
        }
    }

    /** A promotion that was lost with every disk that had it takes its retention along. One that was pruned does not. */
    void keepOnly(List<Fact> left) {
        for (OrderState order : TableFacts.of("", left).orders().toList()) {
            if (!order.reached(Step.PROMOTED) && promoted.containsKey(order.rank())) {
                lostPromotions.add(order.rank());
            }
        }
        confirmedPromotions.removeIf(it -> lostPromotions.contains(it.rank()));
    }

    private void expectPassed(Fact.Elapsed fact, long nanos) {
        Duration retain = requireNonNull(promoted.get(fact.rank())).terms().retain();
        Duration passed = Duration.ofNanos(nanos - requireNonNull(promotedNanos.get(fact.rank())));
        if (passed.toNanos() * FASTEST_RATE < retain.toNanos()) {
            throw new Violation(
                    "retention",
                    "%s ends the retention of %s after %s of %s",
                    fact.site(),
                    fact.rank().moveId(),
                    passed,
                    retain);
        }
    }

    private void expectKept(Order move, Order dropping) {
        if (move.terms().retain().isZero()
                || ended.contains(move.rank())
                || move.rank().isAbove(dropping.rank())) {
            return;
        }
        // Every site has seen no higher order, so one that surfaces later has not crossed the way back. It may still
        // name the
        // copy as spared, but that does not start the retention anew.
        if (move.from()
                .filter(old -> dropping.targets(old) && hasGoneBackTo(old, move))
                .isPresent()) {
            ended.add(move.rank());
        }
        move.from()
                .filter(old -> dropping.retires(old) && isOldCopyOf(move, old))
                .ifPresent(old -> {
                    throw new Violation(
                            "retention",
                            "%s %s gives up %s, which move %s still retains",
                            dropping.kind(),
                            dropping.moveId(),
                            old,
                            move.moveId());
                });
    }

    /** Not if a racing order had taken the table elsewhere first, nor once it has gone back there. */
    private boolean isOldCopyOf(Order move, Storage from) {
        return Set.of(from.id()).equals(sweptFrom.get(move.rank())) && !hasGoneBackTo(from, move);
    }

    /** By an order that no other has crossed. */
    private boolean hasGoneBackTo(Storage from, Order move) {
        return promoted.values().stream()
                .filter(it -> it.targets(from) && !move.rank().isAbove(it.rank()))
                .anyMatch(back -> promoted.values().stream()
                        .noneMatch(it -> it.rank().isAbove(back.rank())
                                && !it.targets(from)
                                && it.spared().contains(new Order.Spared(from, move.rank()))));
    }
}
