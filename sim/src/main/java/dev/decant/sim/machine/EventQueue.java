package dev.decant.sim.machine;

import java.util.PriorityQueue;

/** True time, which no process can see, and all that is still to happen. Events at one instant keep their order. */
public final class EventQueue {
    private record Entry(long at, long serial, Runnable action) implements Comparable<Entry> {
        @Override
        public int compareTo(Entry other) {
            return at != other.at ? Long.compare(at, other.at) : Long.compare(serial, other.serial);
        }
    }

    private final PriorityQueue<Entry> future = new PriorityQueue<>();
    private long now;
    private long serial;
    private long events;
    private long fingerprint;
    private long latestWallMicros;

    /** Nanoseconds since the run began. */
    public long now() {
        return now;
    }

    public long events() {
        return events;
    }

    /** A digest of which event ran when. Two runs that ever part ways differ in it. */
    public long fingerprint() {
        return fingerprint;
    }

    /** The latest time that any wall clock has shown. A time beyond it has yet to be read, however wrong the clocks. */
    public long latestWallMicros() {
        return latestWallMicros;
    }

    long shown(long wallMicros) {
        latestWallMicros = Math.max(latestWallMicros, wallMicros);
        return wallMicros;
    }

    public void after(long nanos, Runnable action) {
        future.add(new Entry(now + Math.max(0, nanos), serial++, action));
    }

    /** Runs the next event if it is due by the deadline, and otherwise moves time to the deadline. */
    public boolean step(long deadline) {
        Entry next = future.peek();
        if (next == null || next.at > deadline) {
            now = Math.max(now, deadline);
            return false;
        }
        future.remove();
        now = next.at;
        events++;
        fingerprint = (fingerprint * 31 + next.at) * 31 + next.serial;
        next.action.run();
        return true;
    }
}
