package dev.decant.node.catchup;

import dev.decant.node.internals.IncomingWrites;
import dev.decant.node.internals.MessageHooks;
import java.util.function.Predicate;
import org.apache.cassandra.net.Message;

/**
 * While shut, this node answers no other node's read, of data or of a digest. It still takes writes, which it will
 * remember, and serves repairs, so that nodes which are all behind can catch up from each other.
 *
 * <p>A read is dropped and not refused: a coordinator asks another replica when one is silent, but fails when one refuses.
 *
 * <p>So is a hint that the node cannot apply, which its sender then keeps. Cassandra would acknowledge and discard it,
 * though the node may only have yet to learn the schema or its own token.
 */
public final class ReadGate {
    @SuppressWarnings("UnnecessaryLambda") // it is removed again by its identity
    private final Predicate<Message<?>> passes = message -> switch (message.verb()) {
        case READ_REQ, RANGE_REQ -> false;
        case HINT_REQ -> IncomingWrites.mutationOf(message).isPresent();
        default -> true;
    };

    private volatile boolean open;

    /** Call it before the node listens. */
    public void shut() {
        MessageHooks.filterInbound(passes);
    }

    public void open() {
        MessageHooks.removeInboundFilter(passes);
        open = true;
    }

    boolean isOpen() {
        return open;
    }
}
