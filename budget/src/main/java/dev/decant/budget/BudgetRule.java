package dev.decant.budget;

/** The share of a node's cores that background work gets by default. Journal 4422. */
final class BudgetRule {
    /** Moves and compaction must end, however busy the node is. */
    private static final double LEAST_SHARE = 0.05;

    /** Also on a machine of one or two cores, where that share would move less than 1 MB a second. */
    private static final double LEAST_CORES = 0.15;

    /**
     * On a machine of its own, work on this part of the idle cores has kept clients within their limit wherever it was measured. Noise
     * steers some site lower in every batch, and the slowest site sets the time.
     */
    private static final double SAFE_PART_OF_IDLE = 0.2;

    /** More than this was not measured, and a large machine has only one disk too. */
    private static final double MOST_SAFE_CORES = 0.6;

    /**
     * Where requests take this much of the machine, background work gets half of what they leave. Beyond it, twice the
     * requests get about half the work beside them, so that every node adds about as much to the site's slowest requests.
     */
    private static final double FEW_REQUESTS = 0.12;

    /** The same for a node that was sized for only a part of its machine. Its neighbours' work uses the same disk and caches. */
    private static final double FEW_REQUESTS_IF_SHARED = 0.011;

    private BudgetRule() {}

    /**
     * @param taken the share of the cores that requests take
     * @param part what servers' {@link Steering} advises
     */
    static double share(int cores, boolean sharesMachine, double taken, double part) {
        double few = sharesMachine ? FEW_REQUESTS_IF_SHARED : FEW_REQUESTS;
        double safe = sharesMachine ? 0 : Math.min(MOST_SAFE_CORES / cores, SAFE_PART_OF_IDLE * (1 - taken));
        double least = Math.max(safe, Math.max(LEAST_SHARE, LEAST_CORES / cores));
        return Math.max(least, (1 - taken) * Math.min(1, part * few / (few + taken)));
    }
}
