package dev.decant.protocol.port;

import dev.decant.protocol.row.Storage;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A placement's groups, and the machines that they are on, in all of its sites. It is only advice: no promise rests on it.
 *
 * @param isMeasured false if every group is on every machine of the ring. No machine is asked then, as there is nothing to choose
 */
public record Seating(List<Seats> groups, boolean isMeasured) {
    /**
     * @param bytes what one of the group's replicas takes of its disk
     * @param hosts where its replicas are, or are going
     */
    public record Seats(long group, long bytes, List<Host> hosts) {}

    /** One that has not answered is taken to be like the others. */
    public record Host(
            String name, String site, long usedBytes, long freeBytes, long rowsPerSecond, boolean hasAnswered) {
        /** Compaction needs room, and tables go on growing. */
        public static final double SPARE = 0.15;

        /** A fill leaves a twentieth of a disk. That is more than clients leave, so that a move never fills it for them. */
        public static long reservedOf(long capacity) {
            return capacity / 20;
        }

        public long capacity() {
            return Math.max(1, usedBytes + freeBytes);
        }

        /** Whether so many more bytes leave it its spare room. */
        public boolean hasRoomFor(double bytes) {
            return freeBytes - bytes >= SPARE * capacity();
        }

        /** Whether a fill of so many bytes would get through at all. */
        public boolean takes(double bytes) {
            return freeBytes - bytes >= reservedOf(capacity());
        }
    }

    public boolean hasAll(List<Storage.Run> runs) {
        Set<Long> own = groups.stream().map(Seats::group).collect(Collectors.toSet());
        return runs.stream().allMatch(it -> own.contains(it.group()));
    }
}
