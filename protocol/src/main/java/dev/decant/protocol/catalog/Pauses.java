package dev.decant.protocol.catalog;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Who has paused an order. A resume by hand names the pauses that it has seen, its batch's among them, and lifts no
 * other. A batch lifts only its own. Each command gives the facts to write.
 *
 * @param standing the ids of the pauses that nothing has lifted
 * @param wish the number of the batch's latest wish that the order has been told, or 0
 */
public record Pauses(OrderRank rank, List<String> standing, int wish) {
    static Pauses of(OrderRank rank, List<Fact> facts) {
        List<Fact> all = new ArrayList<>(facts);
        all.addAll(Toggles.convert(rank, facts));
        Set<String> paused = new TreeSet<>();
        Set<String> lifted = new TreeSet<>();
        Fact.SteeredByBatch latest = new Fact.SteeredByBatch(rank, 0, false);
        for (Fact fact : all) {
            if (fact instanceof Fact.Paused it) {
                paused.add(it.id());
            } else if (fact instanceof Fact.Resumed it) {
                lifted.add(it.pause());
            } else if (fact instanceof Fact.SteeredByBatch it && it.wish() > latest.wish()) {
                latest = it;
            }
        }
        if (latest.pauses()) {
            paused.add(idOfWish(latest.wish()));
        }
        paused.removeAll(lifted);
        return new Pauses(rank, List.copyOf(paused), latest.wish());
    }

    static String idOfWish(int wish) {
        return "batch-" + wish;
    }

    public boolean isPaused() {
        return !standing.isEmpty();
    }

    public boolean isPausedByBatch() {
        return standing.contains(idOfWish(wish));
    }

    /** Also of an order that is paused already: another site may have lifted that pause. */
    public List<Fact> pauseByHand(long randomId) {
        return List.of(new Fact.Paused(rank, HexFormat.of().toHexDigits(randomId)));
    }

    public List<Fact> resumeByHand() {
        return standing.stream().<Fact>map(id -> new Fact.Resumed(rank, id)).toList();
    }

    public List<Fact> followBatch(int laterWish, boolean pauses) {
        return laterWish > wish ? List.of(new Fact.SteeredByBatch(rank, laterWish, pauses)) : List.of();
    }

    /** As the batch's next resume would. */
    public List<Fact> liftPauseOfBatch() {
        return isPausedByBatch() ? followBatch(wish + 1, false) : List.of();
    }
}
