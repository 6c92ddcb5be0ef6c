package dev.decant.cluster.layout;

import java.util.List;

/** A named pool of storage nodes, spanning all sites. */
public record Ring(String name, List<Node> nodes) {
    public static final int INTERNODE_PORT = 7000;
    public static final int HTTP_PORT = 7080;

    /** @param rack empty if none is given */
    public record Node(String name, String site, String address, String rack) {
        public String calls() {
            return address + ":" + INTERNODE_PORT;
        }

        public String http() {
            return address + ":" + HTTP_PORT;
        }
    }

    public List<Node> nodesIn(String site) {
        return nodes.stream().filter(node -> node.site().equals(site)).toList();
    }

    public List<String> sites() {
        return nodes.stream().map(Node::site).distinct().toList();
    }
}
