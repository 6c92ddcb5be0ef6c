package dev.decant.core.catalog;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * All that one site knows of one table's name. It depends only on the set of facts, never on their order of arrival.
 *
 * @param lives the latest first
 */
public record Facts(String table, List<Life> lives) {
    public static Facts of(String table, Collection<? extends Fact> facts) {
        Map<Rank, List<Fact>> byRank = new TreeMap<>(Comparator.reverseOrder());
        for (Fact fact : facts) {
            byRank.computeIfAbsent(fact.rank(), rank -> new ArrayList<>()).add(fact);
        }
        Map<Integer, List<Standing>> byLife = new TreeMap<>(Comparator.reverseOrder());
        for (List<Fact> ofOneOrder : byRank.values()) {
            Standing.of(ofOneOrder)
                    .ifPresent(
                            standing -> byLife.computeIfAbsent(standing.rank().life(), life -> new ArrayList<>())
                                    .add(standing));
        }
        return new Facts(table, byLife.values().stream().map(Life::new).toList());
    }

    public Facts with(Fact fact) {
        return of(
                table,
                Stream.concat(orders().flatMap(it -> it.facts().stream()), Stream.of(fact))
                        .toList());
    }

    /** The table that has this name now. A later life ends the earlier ones, even before their deletion is known. */
    public Optional<Life> current() {
        return lives.stream().findFirst().filter(life -> !life.isDeleted());
    }

    /** The deleted tables of this name that can still be read, the latest first. */
    public Stream<Life> retained() {
        return lives.stream()
                .filter(life -> life.top().retains()
                        && life.retained().flatMap(Life::primary).isPresent());
    }

    public Optional<Life> lifeOf(Rank rank) {
        return lives.stream().filter(life -> life.number() == rank.life()).findFirst();
    }

    /** The highest-ranked first. */
    public Stream<Standing> orders() {
        return lives.stream().flatMap(life -> life.orders().stream());
    }

    /** The lives whose top order movers drive: the latest, and those that are being deleted. */
    public List<Life> driven() {
        return lives.stream()
                .filter(life ->
                        life.isDeleted() || life.number() == lives.get(0).number())
                .toList();
    }

    public boolean isDriven(Rank rank) {
        return driven().stream().anyMatch(life -> life.top().rank().equals(rank));
    }

    public View view() {
        return current().map(Life::view).orElse(View.NONE);
    }

    /** The ranks that the live set rests on. Unlike the live set itself, they never return to an earlier value. */
    public List<Rank> liveRanks() {
        return current().stream()
                .flatMap(life -> life.liveOrders().stream())
                .map(Standing::rank)
                .toList();
    }
}
