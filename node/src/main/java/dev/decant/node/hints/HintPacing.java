package dev.decant.node.hints;

import dev.decant.node.internals.MessageHooks;
import dev.decant.node.internals.Overrides;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.net.Message;
import org.apache.cassandra.net.MessagingService;
import org.apache.cassandra.net.Verb;
import org.apache.cassandra.utils.NoSpamLogger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Puts a {@link HintRateController} for each peer in the place of Cassandra's throttle, which is fixed, and counts only bytes. */
public final class HintPacing {
    private static final Logger LOG = LoggerFactory.getLogger(HintPacing.class);

    private final Map<InetAddressAndPort, HintRateController> flows = new ConcurrentHashMap<>();

    private HintPacing() {}

    public static void install() {
        HintPacing pacing = new HintPacing();
        Overrides.liftHintThrottle();
        MessageHooks.beforeSending(Verb.HINT_REQ, pacing::awaitTurn);
        MessageHooks.beforeHandling(
                Verb.HINT_RSP, message -> pacing.flowTo(message.from()).answered(message.id(), System.nanoTime()));
    }

    /** On the thread that replays this peer's hints, which does nothing else. */
    private void awaitTurn(Message<?> hint, InetAddressAndPort peer) {
        HintRateController flow = flowTo(peer);
        LockSupport.parkNanos(Math.min(flow.nanosToWait(System.nanoTime()), HintRateController.LONGEST_WAIT));
        flow.sent(hint.id(), hint.serializedSize(MessagingService.current_version), System.nanoTime());
        NoSpamLogger.log(
                LOG,
                NoSpamLogger.Level.INFO,
                10,
                TimeUnit.SECONDS,
                "Replaying hints to {} at {} writes a second",
                peer,
                (long) flow.perSecond());
    }

    private HintRateController flowTo(InetAddressAndPort peer) {
        return flows.computeIfAbsent(peer, first -> new HintRateController(System.nanoTime()));
    }
}
