package dev.decant.cluster.faults;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;

/**
 * The faults in force, in a file that every process of a local cluster maps. A change holds from the moment it is
 * stored, also for a process that is paused or not yet started, and no control port is open. Sites and processes go by
 * the numbers in their {@link LoopbackAddresses}.
 */
public final class FaultSwitches {
    private static final VarHandle SLOT = MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.nativeOrder());
    private static final int PAIRS = LoopbackAddresses.MAX_SITES * LoopbackAddresses.MAX_SITES;

    private static final int ROUND_TRIP = 0;
    private static final int CUT = ROUND_TRIP + 1;
    private static final int ISOLATED = CUT + PAIRS;
    private static final int LAG = ISOLATED + LoopbackAddresses.PER_TIER;
    private static final int SKEW = LAG + LoopbackAddresses.PER_TIER;
    private static final int BYTES = SKEW + LoopbackAddresses.PER_TIER;
    private static final int LOSSES = BYTES + PAIRS;
    private static final int LOST_BYTES = LOSSES + 1;
    private static final int SLOTS = LOST_BYTES + 1;

    private final ByteBuffer slots;

    public FaultSwitches(Path file) {
        try (FileChannel channel =
                FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            slots = channel.map(FileChannel.MapMode.READ_WRITE, 0, (long) LoopbackAddresses.TIERS * SLOTS * Long.BYTES);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public void delay(Duration roundTrip) {
        set(ROUND_TRIP, roundTrip.toNanos());
    }

    public void lag(int node, Duration oneWay) {
        set(slotOf(LAG, node), oneWay.toNanos());
    }

    /** For a connection that another site has opened to this node. */
    long oneWayNanos(int node) {
        return get(ROUND_TRIP) / 2 + get(slotOf(LAG, node));
    }

    public void cut(int fromSite, int toSite) {
        set(CUT + pair(fromSite, toSite), 1);
    }

    boolean isCut(int fromSite, int toSite) {
        return get(CUT + pair(fromSite, toSite)) != 0;
    }

    /** What a cut or a lag holds at this moment never arrives, and its connections end. */
    public void loseWhatIsHeld() {
        SLOT.getAndAdd(slots, LOSSES * Long.BYTES, 1L);
    }

    long losses() {
        return get(LOSSES);
    }

    void countLost(long bytes) {
        SLOT.getAndAdd(slots, LOST_BYTES * Long.BYTES, bytes);
    }

    public long lostBytes() {
        return get(LOST_BYTES);
    }

    boolean lags(int node) {
        return get(slotOf(LAG, node)) != 0;
    }

    public void isolate(int process) {
        set(slotOf(ISOLATED, process), 1);
    }

    boolean isIsolated(int process) {
        return get(slotOf(ISOLATED, process)) != 0;
    }

    /** Ends every cut, isolation and lag. */
    public void heal() {
        for (int tier = 0; tier < LoopbackAddresses.TIERS; tier++) {
            for (int slot = CUT; slot < SKEW; slot++) {
                set(tier * SLOTS + slot, 0);
            }
        }
    }

    public void skew(int process, Duration offset) {
        set(slotOf(SKEW, process), offset.toNanos());
    }

    long skewNanos(int process) {
        return get(slotOf(SKEW, process));
    }

    void count(int fromSite, int toSite, long bytes) {
        SLOT.getAndAdd(slots, (BYTES + pair(fromSite, toSite)) * Long.BYTES, bytes);
    }

    public long bytes(int fromSite, int toSite) {
        return get(BYTES + pair(fromSite, toSite));
    }

    /** Processes of release 0.6.0 share this file during a rolling restart, so every slot must stay where they look for it. */
    private static int slotOf(int kind, int process) {
        return process / LoopbackAddresses.PER_TIER * SLOTS + kind + process % LoopbackAddresses.PER_TIER;
    }

    private static int pair(int fromSite, int toSite) {
        return fromSite * LoopbackAddresses.MAX_SITES + toSite;
    }

    private long get(int slot) {
        return (long) SLOT.getVolatile(slots, slot * Long.BYTES);
    }

    private void set(int slot, long value) {
        SLOT.setVolatile(slots, slot * Long.BYTES, value);
    }
}
