package dev.decant.mover.pacing;

import dev.decant.mover.config.Limits;
import dev.decant.mover.membership.MoverMembership;
import dev.decant.protocol.lease.HeartbeatTable;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.support.Async;
import java.util.List;

/**
 * This mover's part of a rate that an operator has set for the site. The movers that have work divide it equally, unless they are
 * {@linkplain Precedence outranked}. Only
 * such a mover asks for its part, so asking is what tells the others, and without a rate nothing is written.
 */
public final class RateShare {
    /** An operator counts a table's bytes once. A move goes over them to load them, and this much of them again to compare. */
    public static final double VERIFICATION = 1;

    private static final double PASSES = 1 + VERIFICATION;

    /** The one byte of a row. Earlier releases write 0, and do not read it. */
    private static final byte OUTRANKED = 1;

    private final Ports ports;
    private final Limits limits;
    private final MoverMembership membership;
    private final Precedence precedence;
    private final String run;
    private final HeartbeatTable busyRuns;
    private long counter;
    private boolean hasJustTold;
    private int busyMovers;
    private long countedAt;

    public RateShare(Ports ports, Limits limits, MoverMembership membership, Precedence precedence, String run) {
        this.precedence = precedence;
        this.ports = ports;
        this.limits = limits;
        this.membership = membership;
        this.run = run;
        this.busyRuns = new HeartbeatTable(ports, limits, MetadataPartition.ofSite("busy-movers"));
    }

    /** How many bytes a second this mover's passes may go over, if the site's tables are to move at that rate. */
    public long of(long siteRate) {
        tellOthers();
        if (precedence.isMoverOutranked()) {
            return 1;
        }
        boolean isCounted = busyMovers > 0
                && ports.loop().nanos() - countedAt < limits.moverSilence().toNanos();
        return Math.max(1, (long) (PASSES * siteRate / (isCounted ? busyMovers : membership.size())));
    }

    private void tellOthers() {
        if (hasJustTold) {
            return;
        }
        hasJustTold = true;
        Async.whenEnded(
                Async.call(() -> busyRuns.write(
                                run, ++counter, new byte[] {precedence.isMoverOutranked() ? OUTRANKED : 0}))
                        .thenCompose(written -> busyRuns.read())
                        .thenCompose(seen -> {
                            count(seen);
                            return busyRuns.eraseDead(seen);
                        }),
                (erased, failure) -> ports.loop().after(limits.heartbeat(), () -> hasJustTold = false));
    }

    private void count(List<HeartbeatTable.Seen> seen) {
        long others = seen.stream()
                .filter(it -> it.still().compareTo(limits.moverSilence()) < 0)
                .filter(it -> it.row().value()[0] != OUTRANKED)
                .map(it -> HeartbeatTable.nameOf(it.row().key()))
                .filter(name -> !name.equals(HeartbeatTable.nameOf(run)))
                .distinct()
                .count();
        busyMovers = (int) Math.min(membership.size(), 1 + others);
        countedAt = ports.loop().nanos();
    }
}
