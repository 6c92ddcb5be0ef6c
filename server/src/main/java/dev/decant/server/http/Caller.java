package dev.decant.server.http;

import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import java.util.concurrent.CompletableFuture;

/** Whether the client of a request still waits for its answer. */
@FunctionalInterface
public interface Caller {
    /** False if the end of the socket had reached this machine before this call, or the end of TLS has been read. */
    boolean isConnected();

    /** Before a change: a client that has hung up may since have ordered the opposite. */
    default void requireConnected() {
        if (!isConnected()) {
            throw Unavailable.hungUp();
        }
    }

    /** Done once an end of TLS that is in the socket now has been read, unless long pipelined requests lie before it. */
    default CompletableFuture<Void> hearOut() {
        return Async.done();
    }
}
