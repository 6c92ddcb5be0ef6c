package dev.decant.cluster.layout;

import dev.decant.bulk.RingTokens;
import java.util.List;

/** A named pool of storage nodes, spanning all sites. */
public record Ring(String name, List<Node> nodes) {
    public static final int INTERNODE_PORT = 7000;
    public static final int HTTP_PORT = 7080;
    public static final int CQL_PORT = 9042;
    public static final int BULK_PORT = 9043;

    private static final int SEEDS_PER_SITE = 2;

    /** @param rack empty if none is given */
    public record Node(String name, String site, String address, String rack) {
        String calls() {
            return address + ":" + INTERNODE_PORT;
        }

        public String http() {
            return address + ":" + HTTP_PORT;
        }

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

    long token(Node node) {
        return RingTokens.of(nodes.stream().map(Node::site).toList(), nodes.indexOf(node));
    }
}
