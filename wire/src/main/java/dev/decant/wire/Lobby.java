package dev.decant.wire;

import java.net.InetAddress;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The connections that have shown no credentials yet. A short deadline would shut out a site that lags, so their number is
 * bounded instead, and the address that has the most gives way.
 */
final class Lobby<T> {
    private final int most;
    private final Map<InetAddress, Set<T>> byAddress = new LinkedHashMap<>();
    private int count;

    Lobby(int most) {
        this.most = most;
    }

    /** Returns the one that must leave, if there are now too many. */
    Optional<T> enter(InetAddress from, T stranger) {
        byAddress.computeIfAbsent(from, any -> new LinkedHashSet<>()).add(stranger);
        return ++count <= most
                ? Optional.empty()
                : Collections.max(byAddress.values(), Comparator.comparingInt(Set::size)).stream()
                        .findFirst();
    }

    void leave(InetAddress from, T stranger) {
        Set<T> others = byAddress.get(from);
        if (others != null && others.remove(stranger)) {
            count--;
            if (others.isEmpty()) {
                byAddress.remove(from);
            }
        }
    }
}
