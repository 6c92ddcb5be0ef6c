package dev.decant.bulk;

import java.util.List;

/** The only calls that a storage node takes on its bulk port even while it catches up, since that may wait for a lost site. */
public interface NodeFence {

    /**
     * Returns once every node of the ring in this site takes nothing from those sites, and keeps no replica there. It may be
     * repeated, and come late: a fence only grows.
     */
    void fence(List<String> sites);

    /** Empty, unless the node cannot prove its disk, and may so have lost a fence. Then it names this run. */
    String doubt();

    /** Ends that doubt. The sites are all that were retired at some time after it was voiced. */
    void vouch(String doubt, List<String> retired);
}
