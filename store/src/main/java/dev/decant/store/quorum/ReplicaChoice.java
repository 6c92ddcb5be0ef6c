package dev.decant.store.quorum;

import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.format.NodeRef;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Which replicas a read asks. Any two are a quorum, so this only saves time. Journal 4260.
 *
 * <p>The rule is that no read should depend on a node that is likely to keep it waiting. A node that is <em>late</em> is asked last: it
 * has failed, or owes an answer, or has lately been much slower than the others. It gets a few small reads that nobody waits for, until
 * it is as fast as they are. A node that is <em>unsteady</em> keeps its place, and with that its cache, but a small read asks the third
 * replica too: it is doing a move's work, or has just come back.
 */
final class ReplicaChoice {
    /** Smaller differences are the noise of any machine. */
    private static final long SLACK_NANOS = Duration.ofNanos(500_000).toNanos();

    private static final int SLOW_TIMES = 2;
    private static final int OWING_TIMES = 3;

    /** Operators are told only of a node that is far slower than one which is merely passed over. */
    private static final int SHOWN_TIMES = 5;

    private static final long SHOWN_SLACK_NANOS = Duration.ofMillis(10).toNanos();

    private final LongSupplier nanos;
    private final Map<String, NodePace> paces = new HashMap<>();
    private @Nullable String ownAddresses;

    ReplicaChoice(LongSupplier nanos) {
        this.nanos = nanos;
    }

    /** See {@link Quorums#runsOn}. */
    void prefer(String host) {
        ownAddresses = host + ":";
    }

    NodePace paceOf(Holder holder) {
        NodePace pace = paces.get(holder.node().name());
        if (pace == null) {
            pace = new NodePace(nanos.getAsLong());
            paces.put(holder.node().name(), pace);
        }
        return pace;
    }

    void passOver(Holder holder) {
        paceOf(holder).passOver(nanos.getAsLong());
    }

    /**
     * Puts the holders in the order in which to ask them, and says how many to ask at once.
     *
     * @param affinity chooses among equals, so that one key is mostly read from the same caches
     * @param isSmall whether the read is cheap enough to be sent to a replica that it may not need
     */
    int arrange(List<Holder> holders, int quorum, long affinity, boolean isSmall) {
        Collections.rotate(holders, Long.hashCode(affinity));
        for (int i = 1; i < holders.size() && ownAddresses != null; i++) {
            if (holders.get(i).node().address().startsWith(ownAddresses)) {
                holders.add(0, holders.remove(i));
            }
        }
        if (holders.size() <= quorum) {
            return quorum;
        }
        long now = nanos.getAsLong();
        NodePace[] order = new NodePace[holders.size()];
        for (int i = 0; i < order.length; i++) {
            order[i] = paceOf(holders.get(i));
            order[i].forgetIfOld(now);
        }
        long usual = middleOf(order);
        for (int i = 1; i < order.length; i++) {
            for (int at = i; at > 0 && lateness(order[at - 1], usual, now) > lateness(order[at], usual, now); at--) {
                Collections.swap(holders, at - 1, at);
                NodePace later = order[at - 1];
                order[at - 1] = order[at];
                order[at] = later;
            }
        }
        return isSmall && quorum == Group.FULL_SEATS - 1 && asksThird(order, usual, now) ? Group.FULL_SEATS : quorum;
    }

    /** See {@link Quorums#slowAmong}. */
    Set<String> slowAmong(List<NodeRef> nodes) {
        Map<List<String>, Map<String, Long>> byRing = new HashMap<>();
        for (NodeRef node : nodes) {
            NodePace pace = paces.get(node.name());
            if (pace != null) {
                pace.forgetIfOld(nanos.getAsLong());
                if (pace.usualNanos() > 0) {
                    byRing.computeIfAbsent(List.of(node.site(), node.ring()), first -> new HashMap<>())
                            .put(node.name(), pace.usualNanos());
                }
            }
        }
        Set<String> slow = new TreeSet<>();
        for (Map<String, Long> ring : byRing.values()) {
            long middle = ring.values().stream().sorted().toList().get((ring.size() - 1) / 2);
            ring.keySet().stream()
                    .filter(name -> ring.getOrDefault(name, 0L) > SHOWN_TIMES * middle + SHOWN_SLACK_NANOS)
                    .forEach(slow::add);
        }
        return slow;
    }

    private static boolean asksThird(NodePace[] order, long usual, long now) {
        return lateness(order[2], usual, now) > 0
                ? order[2].isDueForProbe(now)
                : order[0].isUnsteady(now) || order[1].isUnsteady(now);
    }

    /** Nodes are compared with the middle one. The fastest may be on this very machine, and the slowest may be the late one. */
    private static long middleOf(NodePace[] paces) {
        long most = 0;
        long second = 0;
        for (NodePace pace : paces) {
            second = Math.max(second, Math.min(most, pace.usualNanos()));
            most = Math.max(most, pace.usualNanos());
        }
        return second == 0 ? most : second;
    }

    /** Zero unless the node is late, and then about how long it would take. A node that has failed comes after all that are only slow. */
    private static long lateness(NodePace pace, long usual, long now) {
        long shunned = pace.shunnedFor(now);
        if (shunned > 0) {
            return Long.MAX_VALUE / 2 + shunned;
        }
        long owing = pace.owingFor(now);
        boolean isLate =
                owing > OWING_TIMES * usual + SLACK_NANOS || pace.usualNanos() > SLOW_TIMES * usual + SLACK_NANOS;
        return isLate ? Math.max(owing, pace.usualNanos()) : 0;
    }
}
