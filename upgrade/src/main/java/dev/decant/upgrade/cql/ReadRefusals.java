package dev.decant.upgrade.cql;

import com.datastax.oss.driver.api.core.servererrors.ReadFailureException;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.support.Async;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A node refuses a read of documents that is too large, or that it has no room for just now. Either way it is well, and
 * the sender should ask for less.
 */
final class ReadRefusals {
    /** The nodes' {@code local_read_size_fail_threshold}. Three of the largest documents fit. */
    static final int LIMIT_BYTES = 4 << 20;

    /** Cassandra's {@code RequestFailureReason.READ_SIZE}. */
    private static final int REASON = 4;

    private static final int LONGEST_PAUSE_MILLIS = 40;

    private ReadRefusals() {}

    static boolean isRefusal(@Nullable Throwable failure) {
        return failure instanceof ReadFailureException failed
                ? failed.getReasonMap().containsValue(REASON)
                : failure != null && isRefusal(failure.getCause());
    }

    /** Pauses, if the failure is a refusal and a read that began at that time may go on. Otherwise passes the failure on. */
    static CompletableFuture<Void> beforeRetry(ProtocolLoop loop, Throwable failure, long since) {
        return isRefusal(failure) && loop.nanos() - since < StatementProfile.HEAVY.timeout.toNanos()
                ? pause(loop)
                : CompletableFuture.failedFuture(failure);
    }

    /** Of random length, so that reads which were refused together do not come back together. */
    static CompletableFuture<Void> pause(ProtocolLoop loop) {
        return Async.sleep(loop, Duration.ofMillis(loop.random().nextInt(LONGEST_PAUSE_MILLIS)));
    }
}
