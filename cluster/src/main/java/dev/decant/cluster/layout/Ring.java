package dev.decant.cluster.layout;

import java.math.BigInteger;
import java.util.List;

/** One Cassandra ring, spanning all sites. */
public record Ring(String name, List<Node> nodes) {
    public static final int INTERNODE_PORT = 7000;
    public static final int CQL_PORT = 9042;
    public static final int BULK_PORT = 9043;

    private static final int SEEDS_PER_SITE = 2;
    private static final BigInteger TOKENS = BigInteger.ONE.shiftLeft(Long.SIZE);

    public record Node(String name, String site, String address) {
        public String cql() {
            return address + ":" + CQL_PORT;
        }
    }

    public List<Node> nodesIn(String site) {
        return nodes.stream().filter(node -> node.site().equals(site)).toList();
    }

    public List<String> sites() {
        return nodes.stream().map(Node::site).distinct().toList();
    }

    List<Node> seeds() {
        return sites().stream()
                .flatMap(site -> nodesIn(site).stream().limit(SEEDS_PER_SITE))
                .toList();
    }

    /**
     * Each site holds all the data, so each spreads its own nodes evenly over the tokens. Two nodes may not share a
     * token, so each site is offset by its number.
     */
    long token(Node node) {
        List<Node> neighbours = nodesIn(node.site());
        long share = TOKENS.multiply(BigInteger.valueOf(neighbours.indexOf(node)))
                .divide(BigInteger.valueOf(neighbours.size()))
                .longValue();
        return Long.MIN_VALUE + share + 1 + sites().indexOf(node.site());
    }
}
