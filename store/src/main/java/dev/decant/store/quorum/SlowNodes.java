package dev.decant.store.quorum;

import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.store.format.Holder;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Notices the reads that take too long, and remembers for a moment which nodes to ask last. It only saves time. */
final class SlowNodes {
    private static final long PASS_OVER_NANOS = Duration.ofMillis(500).toNanos();

    private record Watch(long due, CompletableFuture<?> read, Runnable hedge) {}

    private final ProtocolLoop loop;
    private final long patienceNanos;
    private final Map<String, Long> lastSlow = new HashMap<>();

    /** All wait equally long, so one timer serves them, and hardly any read costs a wake-up of its own. */
    private final Deque<Watch> watches = new ArrayDeque<>();

    private boolean hasTimer;
    private @Nullable String ownAddresses;

    SlowNodes(ProtocolLoop loop, Duration patience) {
        this.loop = loop;
        this.patienceNanos = patience.toNanos();
    }

    /** Reorders the list. Of two that have been slow, the one that was so longer ago comes first. */
    List<Holder> fastestFirst(List<Holder> holders, long affinity) {
        Collections.rotate(holders, Long.hashCode(affinity));
        for (int i = 1; i < holders.size() && ownAddresses != null; i++) {
            if (holders.get(i).node().address().startsWith(ownAddresses)) {
                holders.add(0, holders.remove(i));
            }
        }
        if (!lastSlow.isEmpty()) {
            long now = loop.nanos();
            lastSlow.values().removeIf(then -> now - then > PASS_OVER_NANOS);
            holders.sort(Comparator.comparingLong(
                    it -> lastSlow.getOrDefault(it.node().name(), now - 2 * PASS_OVER_NANOS) - now));
        }
        return holders;
    }

    void prefer(String host) {
        ownAddresses = host + ":";
    }

    void passOver(Holder holder) {
        lastSlow.put(holder.node().name(), loop.nanos());
    }

    void watch(CompletableFuture<?> read, Runnable hedge) {
        watches.add(new Watch(loop.nanos() + patienceNanos, read, hedge));
        if (!hasTimer) {
            hasTimer = true;
            loop.after(Duration.ofNanos(patienceNanos), this::look);
        }
    }

    private void look() {
        for (Watch first = watches.peek(); first != null; first = watches.peek()) {
            long left = first.due - loop.nanos();
            if (!first.read.isDone() && left > 0) {
                loop.after(Duration.ofNanos(left), this::look);
                return;
            }
            watches.remove();
            if (!first.read.isDone()) {
                first.hedge.run();
            }
        }
        hasTimer = false;
    }
}
