package dev.decant.mover.repair;

import dev.decant.protocol.port.ProtocolLoop;
import java.util.OptionalLong;

/**
 * A site's <i>steady time</i>, its time plus all its setbacks, must keep up with every monotonic clock. What it lacks is a setback
 * that nobody has noted, as when no row could be written for a while. Each server and mover checks that by itself, so it does not
 * matter whose clock went back, or who has restarted.
 */
final class SetbackDetector {
    /** Enough for every server to send a heartbeat after an outage. */
    private static final int LATE_ROWS_IN_SUCCESSION = 5;

    private final ProtocolLoop loop;
    private final long toleranceMicros;
    /** The steady time less the monotonic clock, by the last row that kept up. */
    private OptionalLong offsetMicros = OptionalLong.empty();

    private long lastStamp;
    private int lateRows;

    SetbackDetector(ProtocolLoop loop, long toleranceMicros) {
        this.loop = loop;
        this.toleranceMicros = toleranceMicros;
    }

    /**
     * By how much a row lags, or zero if it keeps up. It may just be old.
     *
     * @param readNanos from before the row was read, so that a pause here adds nothing
     */
    long lacking(long steadyMicros, long readNanos) {
        long lag = offsetMicros.isPresent() ? offsetMicros.getAsLong() + readNanos / 1000 - steadyMicros : 0;
        // The row that gave the offset had an age too.
        return lag > toleranceMicros ? lag + toleranceMicros : 0;
    }

    /**
     * Takes each reading of the row, and gives the setback to add to it. A row that was made of stale heartbeats lags too, and a
     * setback is for good. So one that is late by this wall clock counts only if its successors lag as well.
     */
    long toNote(long stamp, long micros, long setbackMicros, long readNanos) {
        if (stamp == lastStamp) {
            return 0;
        }
        lastStamp = stamp;
        long lacking = lacking(micros + setbackMicros, readNanos);
        if (lacking == 0) {
            // The row was read at some time between the two, so a pause must move the offset neither way.
            long least = micros + setbackMicros - loop.nanos() / 1000;
            long most = micros + setbackMicros - readNanos / 1000;
            offsetMicros = OptionalLong.of(Math.max(least, Math.min(most, offsetMicros.orElse(least))));
            lateRows = 0;
            return 0;
        }
        boolean isLate = loop.wallMicros() - micros > toleranceMicros;
        return isLate && ++lateRows < LATE_ROWS_IN_SUCCESSION ? 0 : lacking;
    }
}
