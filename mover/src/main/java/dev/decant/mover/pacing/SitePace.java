package dev.decant.mover.pacing;

import dev.decant.mover.config.Limits;
import dev.decant.protocol.port.NodeLoad;
import java.time.Duration;
import java.util.function.IntSupplier;

/** How much of its moves' work a mover offers to its site, by the size of the site and by how busy clients keep it. */
public record SitePace(Limits limits, BackgroundControl control, IntSupplier movers, IntSupplier servers) {
    /** Where requests take this share of the nodes' cores, in percent, starts are spread out in full. */
    private static final double BUSY_PERCENT = 3;

    /** Every server hears of every move, so with this many a move costs the catalog twice as much. */
    private static final double SERVERS_THAT_DOUBLE = 200;

    /** All that began during a hold would go on at once after it. */
    private static final int SLOWER_WHILE_HELD = 8;

    private static final int MOST_TIMES_THE_LARGE_MOVES = 4;
    private static final double LEAST_CHUNKS_A_NODE = 3;
    private static final double MOST_CHUNKS_A_NODE = 5.5;
    private static final double PERCENT_FOR_A_CHUNK = 7;

    /** Chunks in flight. A node's budget cannot be saved up, so each should always have one in hand, and more if the busier ones have cores to spare. */
    public int lanes() {
        double each =
                Math.max(LEAST_CHUNKS_A_NODE, Math.min(MOST_CHUNKS_A_NODE, control.lowBudget() / PERCENT_FOR_A_CHUNK));
        return Math.max(limits.lanes(), (int) (each * control.nodes().size() / movers.getAsInt()));
    }

    public int largeMovesAtOnce() {
        return limits.largeMovesAtOnce() * Math.min(MOST_TIMES_THE_LARGE_MOVES, lanes() / limits.lanes());
    }

    /** The time between two small moves that this mover begins. No node's budget covers their steps. */
    public Duration betweenStarts() {
        BackgroundLimits set = control.limits();
        if (set.minBytesPerSecond().isPresent() || set.nodeSharePercent().orElse(0L) >= 100) {
            return Duration.ZERO;
        }
        double requests =
                control.nodes().stream().mapToInt(NodeLoad::requests).average().orElse(0);
        return Duration.ofNanos((long) (limits.betweenMoves().toNanos()
                * Math.min(1, requests / BUSY_PERCENT)
                * movers.getAsInt()
                * (1 + servers.getAsInt() / SERVERS_THAT_DOUBLE)
                * (control.isAnySiteHeld() ? SLOWER_WHILE_HELD : 1)));
    }
}
