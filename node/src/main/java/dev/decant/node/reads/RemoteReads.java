package dev.decant.node.reads;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.cassandra.db.ReadResponse;
import org.apache.cassandra.exceptions.RequestFailureReason;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.net.Message;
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
    private final Map<Request, Message<?>> sent = new ConcurrentHashMap<>();

    RemoteReads(ReadBudget.Share share) {
        this.share = share;
        OF_THREAD.set(this);
    }

    static void install() {
        MessagingService.instance().outboundSink.add((message, to) -> {
            RemoteReads reads = message.verb() == Verb.READ_REQ ? OF_THREAD.get() : null;
            return reads == null || reads.maySend(message, to);
        });
        MessagingService.instance().inboundSink.add(message -> {
            if (message.verb() == Verb.READ_RSP) {
                answered(new Request(message.id(), message.from()), (ReadResponse) message.payload);
            }
            return true;
        });
    }

    private boolean maySend(Message<?> message, InetAddressAndPort to) {
        Request request = new Request(message.id(), to);
        sent.put(request, message);
        if (share.isRefused()) {
            fail(request);
            return false;
        }
        UNANSWERED.put(request, this);

        return true;
    }

    private static void answered(Request request, ReadResponse response) {
        RemoteReads reads = UNANSWERED.remove(request);
        if (reads != null
                && !response.isDigestResponse()
                && !reads.share.tryTake(
                        ReadResponse.serializer.serializedSize(response, MessagingService.current_version))) {
            reads.fail(request);
            reads.failUnanswered();
        }
    }

    private void failUnanswered() {
        for (Request request : sent.keySet()) {
            if (UNANSWERED.remove(request) != null) {
                fail(request);
            }
        }
    }

    /** As if the replica had refused. That removes the request's callback, so Cassandra drops the real answer. */
    private void fail(Request request) {
        Message<?> refusal = sent.get(request).failureResponse(RequestFailureReason.READ_SIZE);
        MessagingService.instance()
                .inboundSink
                .accept(Message.builder(refusal).from(request.replica()).build());
    }

    /** A callback that still waited for a slow replica would keep the other replicas' answers on the heap, uncounted. */
    @Override
    public void close() {
        OF_THREAD.remove();
        failUnanswered();
    }
}
