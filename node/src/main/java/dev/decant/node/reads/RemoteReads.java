package dev.decant.node.reads;

import dev.decant.node.internals.MessageHooks;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.apache.cassandra.db.ReadResponse;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.net.MessagingService;
import org.apache.cassandra.net.Verb;

/**
 * Charges to a share what other replicas answer to one statement: first reads, speculative ones and those after a digest
 * mismatch. A coordinator sends them all from the statement's own thread.
 */
final class RemoteReads implements AutoCloseable {
    private record Request(long id, InetAddressAndPort replica) {}

    private static final ThreadLocal<RemoteReads> OF_THREAD = new ThreadLocal<>();
    private static final Map<Request, RemoteReads> UNANSWERED = new ConcurrentHashMap<>();

    private final ReadBudget.Share share;
    private final Queue<Request> sent = new ConcurrentLinkedQueue<>();

    RemoteReads(ReadBudget.Share share) {
        this.share = share;
        OF_THREAD.set(this);
    }

    static void install() {
        MessageHooks.filterOutbound((message, to) -> {
            RemoteReads reads = message.verb() == Verb.READ_REQ ? OF_THREAD.get() : null;
            return reads == null || reads.maySend(new Request(message.id(), to));
        });
        MessageHooks.beforeHandling(
                Verb.READ_RSP,
                message -> answered(new Request(message.id(), message.from()), (ReadResponse) message.payload));
    }

    private boolean maySend(Request request) {
        if (share.isRefused()) {
            fail(request);
            return false;
        }
        UNANSWERED.put(request, this);
        sent.add(request);

        return true;
    }

    private static void answered(Request request, ReadResponse response) {
        RemoteReads reads = UNANSWERED.remove(request);
        if (reads != null
                && !response.isDigestResponse()
                && !reads.share.tryTake(
                        ReadResponse.serializer.serializedSize(response, MessagingService.current_version))) {
            fail(request);
            reads.failUnanswered();
        }
    }

    private void failUnanswered() {
        for (Request request : sent) {
            if (UNANSWERED.remove(request) != null) {
                fail(request);
            }
        }
    }

    private static void fail(Request request) {
        MessageHooks.failAsTooLarge(request.id(), request.replica());
    }

    /** A callback that still waited for a slow replica would keep the other replicas' answers on the heap, uncounted. */
    @Override
    public void close() {
        OF_THREAD.remove();
        failUnanswered();
    }
}
