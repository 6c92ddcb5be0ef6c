package dev.decant.core.catalog;

import dev.decant.core.row.Storage;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Short ways to write facts in tests. Every order is given in site "a". */
public final class Orders {
    public static final List<String> SITES = List.of("a", "b");

    private static final Order.Terms AT_ONCE = Order.Terms.retaining(Duration.ZERO);

    private Orders() {}

    public static Rank rank(int life, int number, int id) {
        return Rank.of(life, number, "%024x".formatted(id));
    }

    public static Order creation(int life, int id) {
        Rank rank = rank(life, 1, id);
        return order(rank, Order.Kind.CREATION, Optional.of(rank.newStorage("hot", 16)), AT_ONCE);
    }

    public static Order move(int number, int id) {
        return move(number, id, AT_ONCE);
    }

    public static Order move(int number, int id, Order.Terms terms) {
        Rank rank = rank(1, number, id);
        return order(rank, Order.Kind.MOVE, Optional.of(rank.newStorage("cold", 256)), terms);
    }

    public static Order backTo(Order earlier, int number, int id) {
        return order(rank(1, number, id), Order.Kind.CANCEL, earlier.target(), AT_ONCE);
    }

    public static Order followUp(Order earlier, Order.Kind kind, int tieBreak) {
        return order(earlier.rank().justAbove(tieBreak), kind, earlier.target(), AT_ONCE);
    }

    public static Order deletion(int life) {
        return order(rank(life, Rank.FINAL, 0), Order.Kind.DELETION, Optional.empty(), AT_ONCE);
    }

    public static Fact reached(Order order, Step step) {
        return new Fact.Reached(order, step);
    }

    public static Fact confirmed(Order order, Step step, String site) {
        return new Fact.Confirmed(order.rank(), step, site, 1_000_000, "", Tally.NONE);
    }

    public static Facts facts(Fact... facts) {
        return Facts.of("t", List.of(facts));
    }

    public static Storage target(Order order) {
        return order.target().orElseThrow();
    }

    private static Order order(Rank rank, Order.Kind kind, Optional<Storage> target, Order.Terms terms) {
        return new Order(rank, kind, Optional.empty(), target, terms, new Order.Origin("a", "test", 0, ""));
    }
}
