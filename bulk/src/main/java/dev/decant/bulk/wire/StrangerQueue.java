package dev.decant.bulk.wire;

import java.net.InetAddress;
import java.util.Optional;
import java.util.function.Function;

/** Strangers that wait for a turn, one address after another. Not for several threads at once. */
public final class StrangerQueue<C> {
    /**
     * A connection takes about so many more turns after its first, until it has authenticated. If each of them waited
     * behind all newcomers, no connection of a burst would get there before the last had begun.
     */
    private static final int LATER_TURNS = 4;

    private final Function<Strangers<C>, Optional<C>> nextNewcomer;
    private final Strangers<C> newcomers = new Strangers<>();
    private final Strangers<C> begun = new Strangers<>();
    private int laterTurnsInARow;

    public StrangerQueue(Function<Strangers<C>, Optional<C>> nextNewcomer) {
        this.nextNewcomer = nextNewcomer;
    }

    public void add(InetAddress from, boolean hasBegun, C connection) {
        (hasBegun ? begun : newcomers).add(from, connection);
    }

    public void remove(InetAddress from, C connection) {
        newcomers.remove(from, connection);
        begun.remove(from, connection);
    }

    public Optional<C> take() {
        if (newcomers.size() > 0 && (begun.size() == 0 || laterTurnsInARow >= LATER_TURNS)) {
            laterTurnsInARow = 0;
            return nextNewcomer.apply(newcomers);
        }
        laterTurnsInARow = Math.min(LATER_TURNS, laterTurnsInARow + 1);
        return begun.takeInTurn();
    }
}
