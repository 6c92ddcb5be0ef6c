package dev.decant.client;

/**
 * A storage node, as the answering server's site hears of it. A figure that is not known is null.
 *
 * @param state {@code up}, {@code catching-up}, {@code draining}, {@code drained} or {@code down}, which is also how a node beyond a cut looks
 * @param stage {@code expected}, {@code arriving}, {@code settled}, {@code draining}, {@code drained} or {@code removed}
 * @param replicas those that it holds or is getting
 * @param diskBytes its whole disk, with what other programs have on it
 * @param daysUntilFull at the pace of the last few days, or null if it has not been seen to fill
 */
public record StorageNode(
        String name,
        String site,
        String ring,
        String rack,
        String state,
        String stage,
        int replicas,

        Long usedBytes,
        Long freeBytes,
        Long diskBytes,
        boolean full,
        Double daysUntilFull,
        Long requestsPerSecond,

        Long pendingCompactions,
        Long filesSetAside,
        String release) {}
