package dev.decant.node.catchup;

import dev.decant.node.internals.MessageHooks;
import java.util.function.Predicate;
import org.apache.cassandra.net.Message;
import org.apache.cassandra.net.Verb;

/**
 * While shut, this node answers no other node's read, of data or of a digest. It still takes writes, which it will
 * remember, and serves repairs, so that nodes which are all behind can catch up from each other.
 *
 * <p>A read is dropped and not refused: a coordinator asks another replica when one is silent, but fails when one refuses.
 */
public final class ReadGate {
    @SuppressWarnings("UnnecessaryLambda") // it is removed again by its identity
    private final Predicate<Message<?>> allButReads =
            message -> message.verb() != Verb.READ_REQ && message.verb() != Verb.RANGE_REQ;

    private volatile boolean open;

    /** Call it before the node listens. */
    public void shut() {
        MessageHooks.filterInbound(allButReads);
    }

    public void open() {
        MessageHooks.removeInboundFilter(allButReads);
        open = true;
    }

    boolean isOpen() {
        return open;
    }
}
