package dev.decant.store.port;

import dev.decant.protocol.row.Coded;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Carries a request to a storage node, and its answer back. Calls may overtake each other. A call that fails may still be
 * served, at any later time, but never twice. An answer is always the one to its own request, and is not altered.
 */
public interface Network {
    /** The most bytes of one request or answer. */
    int MOST_BYTES = 32 << 20;

    /** Each lane has its own connection and its own bounds, so that a copy's bytes never queue before a client's. */
    enum Lane implements Coded {
        CLIENT(1),
        /** Following, and whatever else may wait long for its answer. Between sites it is compressed. */
        STREAM(2),
        BULK(3),
        /** It carries no calls, but those of a {@link FileTransport}. */
        FILES(4);

        private final int code;

        Lane(int code) {
            this.code = code;
        }

        @Override
        public int code() {
            return code;
        }
    }

    /** A node's side. It is called on the node's loop, and its future never fails: a refusal is an answer too. */
    interface Service {
        CompletableFuture<byte[]> serve(byte[] request);
    }

    /**
     * Fails at the timeout, and sooner if the connection is refused or ends, or its queue is full. It never completes before
     * it has returned.
     *
     * @param isFar whether the node is known to be in another site
     */
    CompletableFuture<byte[]> call(String address, boolean isFar, Lane lane, byte[] request, Duration timeout);

    /**
     * Whether that node's answers are arriving, but take up nearly all of their lane's time. One that is overdue is then likely to be
     * on its way, and a repeat would wait behind it. No promise rests on this.
     */
    default boolean isCongested(String address, boolean isFar, Lane lane) {
        return false;
    }
}
