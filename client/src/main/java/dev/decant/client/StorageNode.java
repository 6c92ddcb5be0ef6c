package dev.decant.client;

/**
 * A storage node, as the answering server's site hears of it. A figure that is not known is null.
 *
 * @param state {@code up}, {@code catching-up} or {@code down}, which is also how a node beyond a cut looks
 */
public record StorageNode(
        String name,
        String site,
        String ring,
        String state,

        Long usedBytes,
        Long freeBytes,
        Long requestsPerSecond,

        Long pendingCompactions,
        Long filesSetAside) {}
