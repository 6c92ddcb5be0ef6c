package dev.decant.server.monitoring;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Times how long each group has lacked a voting replica. In a large ring some group always lacks one, so only the length of
 * one group's spell says that something is wrong.
 */
final class WeakSpells {
    private final Map<Long, Long> since = new HashMap<>();

    /** The seconds of the longest spell that goes on, or 0. */
    double longestAmong(Set<Long> weakGroups, long now) {
        since.keySet().retainAll(weakGroups);
        weakGroups.forEach(group -> since.putIfAbsent(group, now));
        return since.values().stream().mapToLong(began -> now - began).max().orElse(0) / 1e9;
    }
}
