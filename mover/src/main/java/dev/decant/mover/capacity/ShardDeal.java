package dev.decant.mover.capacity;

import dev.decant.protocol.port.Seating;
import dev.decant.protocol.row.Storage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.BiFunction;

/** Deals one table's shards to groups, a few at a time, and each time to the group that then costs least. */
public final class ShardDeal {
    /** What the next shards would cost in a group. It must not fall as the deal goes on. The rank counts first. */
    public record Cost(int rank, double amount) implements Comparable<Cost> {
        @Override
        public int compareTo(Cost other) {
            return rank != other.rank ? Integer.compare(rank, other.rank) : Double.compare(amount, other.amount);
        }
    }

    private record Bid(Seating.Seats seats, Cost cost) {}

    private final int shards;
    private final int turns;
    private final Map<Long, Integer> byGroup = new TreeMap<>();
    private final Map<String, Integer> byHost = new HashMap<>();

    private ShardDeal(int shards) {
        this.shards = shards;
        this.turns = Math.min(shards, Storage.MOST_RUNS);
    }

    public static List<Storage.Run> of(
            int shards, List<Seating.Seats> groups, BiFunction<ShardDeal, Seating.Seats, Cost> price) {
        ShardDeal deal = new ShardDeal(shards);
        Queue<Bid> bids =
                new PriorityQueue<>(Comparator.comparing(Bid::cost).thenComparingLong(it -> it.seats.group()));
        groups.forEach(it -> bids.add(new Bid(it, price.apply(deal, it))));
        for (int left = deal.turns; left > 0; ) {
            Bid least = bids.remove();
            // Its machines may have got shards through other groups since it was priced.
            if (price.apply(deal, least.seats).compareTo(least.cost) <= 0) {
                deal.give(least.seats);
                left--;
            }
            bids.add(new Bid(least.seats, price.apply(deal, least.seats)));
        }
        return deal.runs();
    }

    /** The share of the table that each turn deals. */
    public double step() {
        return 1.0 / turns;
    }

    public int turnsOf(Seating.Seats seats) {
        return byGroup.getOrDefault(seats.group(), 0);
    }

    public int turnsOf(Seating.Host host) {
        return byHost.getOrDefault(host.name(), 0);
    }

    /** The share of the table that the machine would have after one more turn. */
    public double nextShareOf(Seating.Host host) {
        return (turnsOf(host) + 1) * step();
    }

    private void give(Seating.Seats seats) {
        byGroup.merge(seats.group(), 1, Integer::sum);
        seats.hosts().forEach(it -> byHost.merge(it.name(), 1, Integer::sum));
    }

    private List<Storage.Run> runs() {
        List<Storage.Run> runs = new ArrayList<>();
        int first = 0;
        for (Map.Entry<Long, Integer> dealt : byGroup.entrySet()) {
            runs.add(new Storage.Run(first, dealt.getKey()));
            first += dealt.getValue() * (shards / turns);
        }
        return List.copyOf(runs);
    }
}
