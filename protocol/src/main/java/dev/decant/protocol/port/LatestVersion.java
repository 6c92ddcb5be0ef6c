package dev.decant.protocol.port;

import java.util.List;

/**
 * What a new write to a key must go above.
 *
 * @param micros the greatest timestamp or claim that a quorum has for the key, or 0
 * @param clocks the wall clocks of the replicas that said so, if the store tells them
 */
public record LatestVersion(long micros, List<Long> clocks) {
    /** The median of the replicas' clocks and the caller's, so that no single wrong one counts. A lone replica's is taken as it is. */
    public static long time(List<Long> clocks, long ownMicros) {
        if (clocks.isEmpty()) {
            return ownMicros;
        }
        long one = clocks.get(0);
        long other = clocks.get(clocks.size() - 1);
        return Math.max(Math.min(one, other), Math.min(Math.max(one, other), ownMicros));
    }
}
