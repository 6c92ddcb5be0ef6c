package dev.decant.node.internals;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.net.ConnectionType;
import org.apache.cassandra.net.Message;
import org.apache.cassandra.net.MessagingService;
import org.apache.cassandra.net.NoPayload;
import org.apache.cassandra.net.Verb;

/** A question of Decant's own between nodes. Cassandra takes no new kinds of message, so it rides on an echo. */
public record EchoQuery(String topic, Lane lane) {
    /** Which of the connections between two nodes it takes. */
    public enum Lane {
        /** Gossip's, which nothing large may hold up. */
        URGENT,
        BULKY;

        private ConnectionType connection() {
            return this == URGENT ? ConnectionType.URGENT_MESSAGES : ConnectionType.LARGE_MESSAGES;
        }
    }

    public EchoQuery(String topic) {
        this(topic, Lane.URGENT);
    }

    /** Empty if no answer comes in time. */
    public CompletableFuture<Optional<byte[]>> ask(InetAddressAndPort peer, byte[] question) {
        return send(peer, question).thenApply(answer -> answer.flatMap(this::carriedBy));
    }

    private CompletableFuture<Optional<Message<?>>> send(InetAddressAndPort peer, byte[] question) {
        return PeerRequests.ask(
                peer, with(question, Message.out(Verb.ECHO_REQ, NoPayload.noPayload)), lane.connection());
    }

    public void answerWith(BiFunction<InetAddressAndPort, byte[], byte[]> answerer) {
        answerLaterWith((from, question) -> CompletableFuture.completedFuture(answerer.apply(from, question)));
    }

    /** The answerer runs on gossip's one thread. If its future fails, no answer is sent. */
    public void answerLaterWith(BiFunction<InetAddressAndPort, byte[], CompletableFuture<byte[]>> answerer) {
        MessagingService.instance().inboundSink.add(message -> {
            Optional<byte[]> question = message.verb() == Verb.ECHO_REQ ? carriedBy(message) : Optional.empty();
            question.ifPresent(bytes -> answerer.apply(message.from(), bytes)
                    .thenAccept(answer -> MessagingService.instance()
                            .send(with(answer, message.emptyResponse()), message.from(), lane.connection())));
            return question.isEmpty();
        });
    }

    private Message<?> with(byte[] bytes, Message<?> message) {
        return Message.builder(message).withCustomParam(topic, bytes).build();
    }

    private Optional<byte[]> carriedBy(Message<?> message) {
        return Optional.ofNullable(message.header.customParams()).map(all -> all.get(topic));
    }
}
