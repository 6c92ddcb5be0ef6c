package dev.decant.mover.repair;

/** What one mover's continuous repair has done, for metrics. */
public final class RepairCounts {
    long keys;

    long gapRepairs;
    long periodicRepairs;
    long fullRepairBytes;

    /** Changed keys that were pushed to every site. */
    public long keys() {
        return keys;
    }

    /** Full repairs that were begun or resumed because a change log had a gap. */
    public long gapRepairs() {
        return gapRepairs;
    }

    /** Full repairs that were begun or resumed because it was time. */
    public long periodicRepairs() {
        return periodicRepairs;
    }

    public long fullRepairBytes() {
        return fullRepairBytes;
    }
}
