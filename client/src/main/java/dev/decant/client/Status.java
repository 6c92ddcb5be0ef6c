package dev.decant.client;

import java.util.List;

/** The whole cluster over the last few seconds, as one server sees it. A figure that it does not know is null. */
public record Status(
        String cluster,
        String server,
        String site,
        List<Site> sites,
        List<Placement> placements,
        Traffic traffic,
        Level level) {
    /** See {@link dev.decant.client.Level.State}. */
    public record Level(int current, int latest, boolean held) {}

    /** @param newsAgeSeconds how long ago the answering server last heard from this site */
    public record Site(
            String name, Double newsAgeSeconds, List<Member> processes, List<Disk> disks, List<Ring> rings) {}

    /**
     * A ring's storage nodes in one site.
     *
     * @param full those that refuse writes for want of room
     * @param slow those that answer, but far later than they should
     * @param failuresToOutage how many more must fail, at the least, for some documents to lose their quorum
     */
    public record Ring(
            String name,
            int nodes,
            List<String> down,
            List<String> catchingUp,
            List<String> full,
            List<String> nearlyFull,
            List<String> slow,
            int failuresToOutage) {
        /** Servers of release 0.7.0 name no slow or nearly full nodes. */
        public Ring {
            slow = slow == null ? List.of() : slow;
            nearlyFull = nearlyFull == null ? List.of() : nearlyFull;
        }
    }

    /**
     * An API server or a mover.
     *
     * @param ready for a server, whether it holds its lease
     */
    public record Member(
            String name,
            String role,
            String url,
            boolean ready,
            Double ageSeconds,
            Double requestsPerSecond,
            Double readP99Millis,
            Double writeP99Millis,
            Double moveMbPerSecond,
            String release) {}

    public record Disk(String placement, Long usedBytes, Long freeBytes) {}

    /**
     * @param agreedUpTo the time before which repair has made all sites agree
     * @param agreementWaitingFor what holds that time back, or null
     */
    public record Placement(
            String name, Long usedBytes, Long freeBytes, String agreedUpTo, String agreementWaitingFor) {}

    public record Traffic(
            Double requestsPerSecond, Double readP99Millis, Double writeP99Millis, Double moveMbPerSecond) {}
}
