package dev.decant.cluster.faults;

import dev.decant.storage.StorageMain;

/** The real storage node, with a wall clock that obeys the switchboard. */
public final class FaultInjectedNode {
    private FaultInjectedNode() {}

    public static void main(String[] args) {
        System.exit(StorageMain.run(args, FaultHooks.wall()));
    }
}
