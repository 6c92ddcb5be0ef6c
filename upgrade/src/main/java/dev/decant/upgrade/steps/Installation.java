package dev.decant.upgrade.steps;

import dev.decant.server.Config;
import dev.decant.server.FoundingPlan;
import java.util.List;

/**
 * A cluster's hosts. The upgrade asks for each thing again and again until it sees that it is done. On real hosts the methods do
 * nothing, and an operator follows the command's words.
 */
public interface Installation {
    /** Of a server or a mover of this release, with both stores. */
    Config config();

    /** Has the new nodes of these sites running. */
    FoundingPlan startNodes(List<String> sites);

    /** No process of these sites is started, stopped or waited for from now on. */
    default void leaveAlone(List<String> retired) {}

    default void stopOldMovers() {}

    default void startOldMovers() {}

    /** One at a time. */
    default void restartServers(boolean onThisRelease) {}

    default void startNewMovers() {}

    /** Gives what is left for the operator to do. */
    String finish(String cluster);

    /** The same, after going back. */
    String abandon();
}
