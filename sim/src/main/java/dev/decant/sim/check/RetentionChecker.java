package dev.decant.sim.check;

import dev.decant.protocol.catalog.Fact;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.OrderRank;
import dev.decant.protocol.catalog.OrderState;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableFacts;
import dev.decant.protocol.row.Storage;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Checks that no order gives up the old copy of a promoted move before its retention has ended. Clocks may show any
 * time, so it has ended once a site has said so, an operator has waived it, or the table has gone back to that copy.
 */
final class RetentionChecker {
    private final Map<OrderRank, Order> promoted = new TreeMap<>();
    private final List<Fact.Confirmed> confirmedPromotions = new ArrayList<>();
    private final Map<OrderRank, Set<String>> sweptFrom = new TreeMap<>();
    private final Set<OrderRank> lostPromotions = new HashSet<>();
    private final Set<OrderRank> ended = new HashSet<>();
    private final Set<OrderRank> dropped = new HashSet<>();

    /** @param remains whether the other sites still hear that one */
    void sent(Fact fact, Predicate<String> remains) {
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

    private void expectKept(Order move, Order dropping) {
        if (move.terms().retain().isZero()
                || ended.contains(move.rank())
                || move.rank().isAbove(dropping.rank())) {
            return;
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
        return Set.of(from.id()).equals(sweptFrom.get(move.rank()))
                && promoted.values().stream()
                        .noneMatch(it -> it.targets(from) && !move.rank().isAbove(it.rank()));
    }
}
