package dev.decant.server.http;

import java.net.InetAddress;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * A port's connections that have yet to authenticate, by the address that they come from. When there are too many, the
 * address with the most pays, so a flood pushes out only its own. To refuse the newcomer would let it lock everybody out.
 */
public final class Strangers<C> {
    /** None is empty, and each has its oldest first. */
    private final Map<InetAddress, Set<C>> byAddress = new LinkedHashMap<>();

    private int size;

    public synchronized void add(InetAddress from, C connection) {
        size += byAddress.computeIfAbsent(from, first -> new LinkedHashSet<>()).add(connection) ? 1 : 0;
    }

    public synchronized void remove(InetAddress from, C connection) {
        Set<C> ofAddress = byAddress.get(from);
        if (ofAddress != null && ofAddress.remove(connection)) {
            size--;
            if (ofAddress.isEmpty()) {
                byAddress.remove(from);
            }
        }
    }

    public synchronized int size() {
        return size;
    }

    /** If there are more than {@code most}, takes out the one that is to be closed. */
    public synchronized Optional<C> takeBeyond(int most) {
        return size > most ? busiest().map(this::takeOldest) : Optional.empty();
    }

    /** Takes out the oldest of one address after another. */
    public Optional<C> takeInTurn() {
        return takeInTurn(ofAddress -> ofAddress.iterator().next());
    }

    private synchronized Optional<C> takeInTurn(Function<Set<C>, C> choice) {
        return byAddress.entrySet().stream().findFirst().map(first -> {
            InetAddress from = first.getKey();
            C chosen = choice.apply(first.getValue());
            remove(from, chosen);
            Set<C> rest = byAddress.remove(from);
            if (rest != null) {
                byAddress.put(from, rest);
            }
            return chosen;
        });
    }

    public synchronized List<C> ofBusiestAddress() {
        return busiest().map(address -> List.copyOf(address.getValue())).orElse(List.of());
    }

    private Optional<Map.Entry<InetAddress, Set<C>>> busiest() {
        return byAddress.entrySet().stream()
                .max(Comparator.comparingInt(address -> address.getValue().size()));
    }

    private C takeOldest(Map.Entry<InetAddress, Set<C>> address) {
        C oldest = address.getValue().iterator().next();
        remove(address.getKey(), oldest);
        return oldest;
    }
}
