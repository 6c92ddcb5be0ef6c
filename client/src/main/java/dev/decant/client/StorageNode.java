package dev.decant.client;

/**
 * A storage node, as the answering server's site hears of it. A figure that is not known is null.
 *
 * @param state {@code up}, {@code catching-up} or {@code down}, which is also how a node beyond a cut looks
 * @param stale whether this is only the last that was heard, as no node of its ring answers in the server's site
 */
public record StorageNode(
        String name,
        String site,
        String ring,
        String state,
        boolean stale,
        Long usedBytes,
        Long freeBytes,
        Long requestsPerSecond,
        Long hintBytes,
        Long pendingCompactions,
        Long filesSetAside) {}
