package dev.decant.server.http;

import java.net.InetAddress;
import java.util.Optional;
import java.util.function.Function;

/** Strangers that wait for a turn, one address after another. Not for several threads at once. */
public final class StrangerQueue<C> {
    /** How far a connection has got. */
    public enum Stage {
        NEW,
        /** It waits for its first turn, which is the costly one. Only where admission is a step of its own. */
        ADMITTED,
        BEGUN
    }

    /**
     * A connection takes about so many more turns after its first, until it has authenticated. If each of them waited
     * behind all first turns, no connection of a burst would get there before the last had begun.
     */
    private static final int LATER_TURNS = 4;

    private final Function<Strangers<C>, Optional<C>> nextNewcomer;
    private final Strangers<C> newcomers = new Strangers<>();
    private final Strangers<C> admitted = new Strangers<>();
    private final Strangers<C> begun = new Strangers<>();
    private int laterTurnsInARow;
    private int firstTurnsInARow;

    public StrangerQueue(Function<Strangers<C>, Optional<C>> nextNewcomer) {
        this.nextNewcomer = nextNewcomer;
    }

    public void add(InetAddress from, Stage stage, C connection) {
        Strangers<C> line =
                switch (stage) {
                    case NEW -> newcomers;
                    case ADMITTED -> admitted;
                    case BEGUN -> begun;
                };
        line.add(from, connection);
    }

    public void remove(InetAddress from, C connection) {
        newcomers.remove(from, connection);
        admitted.remove(from, connection);
        begun.remove(from, connection);
    }

    public Optional<C> take() {
        if (newcomers.size() + admitted.size() > 0 && (begun.size() == 0 || laterTurnsInARow >= LATER_TURNS)) {
            laterTurnsInARow = 0;
            return takeNotBegun();
        }
        laterTurnsInARow = Math.min(LATER_TURNS, laterTurnsInARow + 1);
        return begun.takeInTurn();
    }

    private Optional<C> takeNotBegun() {
        if (newcomers.size() > 0 && (admitted.size() == 0 || firstTurnsInARow >= LATER_TURNS)) {
            firstTurnsInARow = 0;
            return nextNewcomer.apply(newcomers);
        }
        firstTurnsInARow = Math.min(LATER_TURNS, firstTurnsInARow + 1);
        return admitted.takeInTurn();
    }
}
