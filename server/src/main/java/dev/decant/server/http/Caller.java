package dev.decant.server.http;

import dev.decant.protocol.support.Async;
import java.util.concurrent.CompletableFuture;

/** Whether the client of a request still waits for its answer. */
@FunctionalInterface
public interface Caller {
    /** False if the end of the socket had reached this machine before this call, or the end of TLS has been read. */
    boolean isConnected();

    /** Done once an end of TLS that is in the socket now has been read, unless long pipelined requests lie before it. */
    default CompletableFuture<Void> hearOut() {
        return Async.done();
    }
}
