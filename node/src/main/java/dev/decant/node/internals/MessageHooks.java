package dev.decant.node.internals;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.cassandra.exceptions.RequestFailureReason;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.net.Message;
import org.apache.cassandra.net.MessagingService;
import org.apache.cassandra.net.Verb;

/**
 * Sees and stops the messages between nodes, through the sinks that Cassandra has for its own tests. The hook that was added
 * last runs first, and on the thread that sends or handles the message.
 */
public final class MessageHooks {
    private MessageHooks() {}

    public static void beforeSending(Verb verb, BiConsumer<Message<?>, InetAddressAndPort> observer) {
        filterOutbound((message, to) -> {
            if (message.verb() == verb) {
                observer.accept(message, to);
            }
            return true;
        });
    }

    public static void beforeHandling(Verb verb, Consumer<Message<?>> observer) {
        filterInbound(message -> {
            if (message.verb() == verb) {
                observer.accept(message);
            }
            return true;
        });
    }

    /** A message that does not pass is dropped without a word. */
    public static void filterOutbound(BiPredicate<Message<?>, InetAddressAndPort> passes) {
        MessagingService.instance().outboundSink.add(passes);
    }

    /** A message that does not pass is dropped without a word. */
    public static void filterInbound(Predicate<Message<?>> passes) {
        MessagingService.instance().inboundSink.add(passes);
    }

    /** Takes the very object that was added. */
    public static void removeInboundFilter(Predicate<Message<?>> passes) {
        MessagingService.instance().inboundSink.remove(passes);
    }

    /** Does on this thread what Cassandra does with a message that has passed every filter. */
    public static <T> void handle(Message<T> message) {
        try {
            message.verb().<T>handler().doVerb(message);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** As if the replica had refused. That removes the request's callback, so Cassandra drops the real answer. */
    public static void failAsTooLarge(long readId, InetAddressAndPort replica) {
        // Made as an answer first, since the builder wants a timeout and a failure has none.
        Message<?> refusal = Message.builder(Verb.READ_RSP, RequestFailureReason.READ_SIZE)
                .ofVerb(Verb.FAILURE_RSP)
                .withId(readId)
                .from(replica)
                .build();
        MessagingService.instance().inboundSink.accept(refusal);
    }
}
