package dev.decant.node;

import dev.decant.node.bulk.BulkService;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** One storage node: {@code NodeMain CONFIG_FOLDER [--founding]}. Its CQL port opens last, so open means ready. */
public final class NodeMain {
    private NodeMain() {}

    public static void main(String[] args) {
        try {
            start(NodeConfig.read(Path.of(args[0]), List.of(args).contains("--founding")));
        } catch (Throwable failure) {
            // Cassandra's threads would keep a half-started node alive, and its shutdown hook can hang on one.
            failure.printStackTrace();
            Runtime.getRuntime().halt(1);
        }
    }

    private static void start(NodeConfig config) throws IOException, InterruptedException {
        Daemon daemon = Daemon.joinRing(config);
        if (config.founding()) {
            daemon.awaitLiveNodes(config.ring().size());
        }
        BulkService.start(config.bulkPort(), config.secret(), () -> true);
        daemon.openToClients();
    }
}
