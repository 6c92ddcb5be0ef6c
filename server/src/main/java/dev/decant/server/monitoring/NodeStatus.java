package dev.decant.server.monitoring;

/**
 * A storage node, as it reports itself.
 *
 * @param state {@link #UP}, {@link #CATCHING_UP}, or {@link #DOWN}, which is also how a node looks that is beyond a cut or has a failed disk
 */
public record NodeStatus(String name, String site, String state, Figures figures) {
    public static final String UP = "up";
    public static final String CATCHING_UP = "catching-up";
    public static final String DOWN = "down";

    /**
     * @param requestsPerSecond the reads and writes that it serves as a replica
     * @param filesSetAside the damaged replicas' folders that wait for an operator
     */
    public record Figures(
            long usedBytes, long freeBytes, long requestsPerSecond, long pendingCompactions, long filesSetAside) {

        public static final Figures UNKNOWN = new Figures(-1, -1, -1, -1, -1);
    }

    public static NodeStatus down(String name, String site) {
        return new NodeStatus(name, site, DOWN, Figures.UNKNOWN);
    }
}
