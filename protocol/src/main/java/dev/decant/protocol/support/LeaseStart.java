package dev.decant.protocol.support;

import dev.decant.protocol.Safeguard;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.port.ProtocolLoop;
import java.time.Duration;

/**
 * The moment from which a lease runs. A suspended machine's monotonic clock may stand still, and a paused virtual machine's wall
 * clock too. So either of them can end the lease, and so can the clocks of the replicas that answer.
 */
public final class LeaseStart {
    private final ProtocolLoop loop;
    private final MetadataStore store;
    private final long nanos;
    private final long wallMicros;

    /** Now. */
    public LeaseStart(ProtocolLoop loop, MetadataStore store) {
        this.loop = loop;
        this.store = store;
        this.nanos = nanosNow();
        this.wallMicros = loop.wallMicros();
    }

    public boolean isWithin(Duration duration) {
        long limit = duration.toNanos();
        return nanosNow() - nanos < limit
                && (loop.wallMicros() - wallMicros < limit / 1000 || !Safeguard.WALL_CLOCK_LEASE.holds());
    }

    private long nanosNow() {
        return loop.nanos() + (Safeguard.WALL_CLOCK_LEASE.holds() ? store.missedNanos() : 0);
    }
}
