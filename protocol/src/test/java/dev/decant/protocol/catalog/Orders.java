package dev.decant.protocol.catalog;

import dev.decant.protocol.row.Storage;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Short ways to write facts in tests. Every order is given in site "a". */
public final class Orders {
    public static final List<String> SITES = List.of("a", "b");

    private static final Order.Terms AT_ONCE = Order.Terms.retaining(Duration.ZERO);

    private Orders() {}

    public static OrderRank rank(int incarnation, int number, int id) {
        return OrderRank.of(incarnation, number, "%024x".formatted(id));
    }

    public static Order creation(int incarnation, int id) {
        OrderRank rank = rank(incarnation, 1, id);
        return order(rank, Order.Kind.CREATION, Optional.of(rank.newStorage("hot", 16)), AT_ONCE);
    }

    public static Order move(int number, int id) {
        return move(number, id, AT_ONCE);
    }

    public static Order move(int number, int id, Order.Terms terms) {
        OrderRank rank = rank(1, number, id);
        return order(rank, Order.Kind.MOVE, Optional.of(rank.newStorage("cold", 256)), terms);
    }

    public static Order backTo(Order earlier, int number, int id) {
        return order(rank(1, number, id), Order.Kind.CANCEL, earlier.target(), AT_ONCE);
    }

    public static Order followUp(Order earlier, Order.Kind kind, int tieBreak) {
        return order(earlier.rank().justAbove(tieBreak), kind, earlier.target(), AT_ONCE);
    }

    public static Order deletion(int incarnation) {
        return order(rank(incarnation, OrderRank.FINAL, 0), Order.Kind.DELETION, Optional.empty(), AT_ONCE);
    }

    public static Fact reached(Order order, Step step) {
        return new Fact.Reached(order, step);
    }

    public static Fact confirmed(Order order, Step step, String site) {
        return new Fact.Confirmed(order.rank(), step, site, 1_000_000, "", CopyTotals.NONE);
    }

    public static TableFacts facts(Fact... facts) {
        return TableFacts.of("t", List.of(facts));
    }

    public static Storage target(Order order) {
        return order.target().orElseThrow();
    }

    private static Order order(OrderRank rank, Order.Kind kind, Optional<Storage> target, Order.Terms terms) {
        return new Order(rank, kind, Optional.empty(), target, terms, new Order.Origin("a", "test", 0, ""));
    }
}
