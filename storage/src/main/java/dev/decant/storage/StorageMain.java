package dev.decant.storage;

import java.nio.file.Path;
import java.time.Clock;

/** A storage node's entry point: {@code StorageMain --config FILE}. */
public final class StorageMain {
    private StorageMain() {}

    public static void main(String[] args) {
        System.exit(run(args, Clock.systemUTC()));
    }

    /** Returns the exit code once a signal has stopped the node, or at once if it cannot run as configured. */
    public static int run(String[] args, Clock wall) {
        if (args.length != 2 || !args[0].equals("--config")) {
            System.err.println("usage: StorageMain --config FILE");
            return 2;
        }
        System.err.println("node " + StorageConfig.read(Path.of(args[1])) + " has no disks yet");
        return 1;
    }
}
