package dev.decant.server.http;

import java.net.InetAddress;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * All of a port's strangers, in four groups: by whether the port has begun to serve them, and whether somebody has
 * lately authenticated from their address. When there are too many the largest group pays. So a flood from many
 * addresses does not push out a known one, and a crowd that waits does not push out those who are halfway in.
 */
public final class StrangerRoom<C> {
    private static final int MOST_KNOWN = 4096;

    private final Set<InetAddress> knownOldestFirst = new LinkedHashSet<>();
    private final Strangers<C> unknownWaiting = new Strangers<>();
    private final Strangers<C> knownWaiting = new Strangers<>();
    private final Strangers<C> unknownBegun = new Strangers<>();
    private final Strangers<C> knownBegun = new Strangers<>();
    private final List<Strangers<C>> groups = List.of(unknownWaiting, knownWaiting, unknownBegun, knownBegun);

    /** Also for one that is in the room, and has now begun. */
    public synchronized void add(InetAddress from, boolean hasBegun, C connection) {
        remove(from, connection);
        if (isKnown(from)) {
            (hasBegun ? knownBegun : knownWaiting).add(from, connection);
        } else {
            (hasBegun ? unknownBegun : unknownWaiting).add(from, connection);
        }
    }

    public synchronized void remove(InetAddress from, C connection) {
        groups.forEach(group -> group.remove(from, connection));
    }

    public synchronized void authenticatedFrom(InetAddress address) {
        knownOldestFirst.remove(address);
        knownOldestFirst.add(address);
        if (knownOldestFirst.size() > MOST_KNOWN) {
            knownOldestFirst.remove(knownOldestFirst.iterator().next());
        }
    }

    /** It proves nothing, and only decides who waits behind whom. */
    public synchronized boolean isKnown(InetAddress address) {
        return knownOldestFirst.contains(address);
    }

    public synchronized int size() {
        return unknownWaiting.size() + knownWaiting.size() + unknownBegun.size() + knownBegun.size();
    }

    /** If there are more than {@code most}, takes out the one that is to be closed. */
    public synchronized Optional<C> takeBeyond(int most) {
        return size() > most ? largest().takeBeyond(0) : Optional.empty();
    }

    /** Those whose heads may be taking room: one that waits has none yet. */
    public synchronized List<C> begunOfBusiestAddress() {
        return (unknownBegun.size() >= knownBegun.size() ? unknownBegun : knownBegun).ofBusiestAddress();
    }

    private Strangers<C> largest() {
        return groups.stream().max(Comparator.comparingInt(Strangers::size)).orElseThrow();
    }
}
