package dev.decant.storage;

import dev.decant.protocol.support.Async;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.slf4j.LoggerFactory;

/** Tells systemd that the node has started, if it runs in a unit that waits for that. */
final class Systemd {
    private boolean hasTold = System.getenv("NOTIFY_SOCKET") == null;

    /** It does not block, and tells only once. */
    void started() {
        if (!hasTold) {
            hasTold = true;
            Async.detach(CompletableFuture.runAsync(Systemd::tell));
        }
    }

    private static void tell() {
        try {
            new ProcessBuilder("systemd-notify", "--ready").inheritIO().start();
        } catch (IOException e) {
            LoggerFactory.getLogger("process").warn("it cannot tell systemd that it has started", e);
        }
    }
}
