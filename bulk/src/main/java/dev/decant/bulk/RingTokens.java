package dev.decant.bulk;

import java.math.BigInteger;
import java.util.Collections;
import java.util.List;

/** The one token of each storage node. It follows from the list of the ring's nodes, and must never change. */
public final class RingTokens {
    private static final BigInteger TOKENS = BigInteger.ONE.shiftLeft(Long.SIZE);

    private RingTokens() {}

    /**
     * Each site holds all the data, so each spreads its own nodes evenly over the tokens. Two nodes may not share a
     * token, so each site is offset by its number.
     *
     * @param sites the site of each node, in the order of the list
     */
    public static long of(List<String> sites, int node) {
        String site = sites.get(node);
        long share = TOKENS.multiply(BigInteger.valueOf(Collections.frequency(sites.subList(0, node), site)))
                .divide(BigInteger.valueOf(Collections.frequency(sites, site)))
                .longValue();
        return Long.MIN_VALUE + share + 1 + sites.stream().distinct().toList().indexOf(site);
    }
}
