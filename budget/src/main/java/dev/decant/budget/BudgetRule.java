package dev.decant.budget;

/** The share of a node's cores that background work gets by default. Journal 4422. */
final class BudgetRule {
    /** Moves and compaction must end, however busy the node is. */
    private static final double LEAST_SHARE = 0.05;

    /** Also on two cores, where that share would be less. */
    private static final double LEAST_CORES = 0.15;

    /**
     * On a machine of its own, work on this part of the idle cores has kept clients within their limit wherever it was measured. Noise
     * steers some site lower in every batch, and the slowest site sets the time.
     */
    private static final double SAFE_PART_OF_IDLE = 0.2;

    /** A machine of several cores keeps this part of them, once a whole idle one is set aside for requests. Journal 4600. */
    private static final double SAFE_PART_OF_FURTHER_IDLE = 0.4;

    /** With 0.8, writes were just over the limit in one run of two. And a large machine has only one disk too. */
    private static final double MOST_SAFE_CORES = 0.7;

    /**
     * On a machine of its own with several cores, advice raises the share no further. Noise steers some site higher too, whose
     * clients then suffer while its batch waits for the other sites. Journal 4600.
     */
    private static final double MOST_ADVISED_SHARE = 0.25;

    private static final int SEVERAL_CORES = 3;

    /**
     * Where requests take this much of the machine, background work gets half of what they leave. Beyond it, twice the
     * requests get about half the work beside them, so that every node adds about as much to the site's slowest requests.
     */
    private static final double FEW_REQUESTS = 0.12;

    /** The same for a node that was sized for only a part of its machine. Its neighbours' work uses the same disk and caches. */
    private static final double FEW_REQUESTS_IF_SHARED = 0.011;

    /**
     * The same for a single core, on which a request waits for all that is done. Mirrors, steps and the network there take twice as much
     * again as the work that is paid for. Journal 4620.
     */
    private static final double FEW_REQUESTS_ON_ONE_CORE = 0.025;

    private BudgetRule() {}

    /**
     * @param taken the share of the cores that requests take
     * @param part what servers' {@link Steering} advises
     */
    static double share(int cores, boolean sharesMachine, double taken, double part) {
        if (cores == 1) {
            // Its queues outlast a rest, so rests look no better than work, and advice to go faster means nothing.
            return Math.max(LEAST_SHARE, Math.min(1, part) * unadvised(FEW_REQUESTS_ON_ONE_CORE, taken));
        }
        double floor = Math.max(LEAST_SHARE, LEAST_CORES / cores);
        double least = sharesMachine ? floor : Math.max(floor, safeCores(cores * (1 - taken)) / cores);
        double unadvised = unadvised(sharesMachine ? FEW_REQUESTS_IF_SHARED : FEW_REQUESTS, taken);
        double most = sharesMachine || cores < SEVERAL_CORES ? 1 : Math.max(unadvised, MOST_ADVISED_SHARE);
        return Math.max(least, Math.min(Math.min(most, 1 - taken), part * unadvised));
    }

    private static double unadvised(double few, double taken) {
        return (1 - taken) * few / (few + taken);
    }

    private static double safeCores(double idleCores) {
        return Math.min(
                MOST_SAFE_CORES, Math.max(SAFE_PART_OF_IDLE * idleCores, SAFE_PART_OF_FURTHER_IDLE * (idleCores - 1)));
    }
}
