package dev.decant.node.replication;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.db.IMutation;
import org.apache.cassandra.db.WriteType;
import org.apache.cassandra.locator.ReplicaPlan;
import org.apache.cassandra.net.Message;
import org.apache.cassandra.service.WriteResponseHandler;
import org.apache.cassandra.transport.Dispatcher.RequestTime;

/**
 * Replicas' answers make a quorum only if all came within one timeout. A replica may lose its disk just after it has
 * answered, and waits only so long before it catches up from the others: what reaches them later, it does not get back.
 *
 * <p>Cassandra's own timeouts do not ensure that. They end a wait, but a coordinator that was frozen finds its answers
 * there on waking, and takes them.
 */
public final class QuorumDeadline {
    private QuorumDeadline() {}

    /** A read that repairs a replica counts on the others' answers, just as a write does. */
    public static Duration timeout() {
        return Duration.ofNanos(Math.max(
                DatabaseDescriptor.getWriteRpcTimeout(NANOSECONDS), DatabaseDescriptor.getReadRpcTimeout(NANOSECONDS)));
    }

    /** Ask it after the last answer has come. A freeze from then on is harmless, since that answer was in time. */
    public static boolean hasPassed(RequestTime request) {
        return System.nanoTime() - request.startedAtNanos() > timeout().toNanos();
    }

    /** For a write whose outcome is asked for only later. It counts no answer after the deadline, and keeps no hints. */
    public static WriteResponseHandler<IMutation> answersTo(ReplicaPlan.ForWrite write, RequestTime request) {
        return new WriteResponseHandler<>(write, WriteType.SIMPLE, null, request) {
            @Override
            public void onResponse(Message<IMutation> answer) {
                if (!hasPassed(request)) {
                    super.onResponse(answer);
                }
            }
        };
    }
}
