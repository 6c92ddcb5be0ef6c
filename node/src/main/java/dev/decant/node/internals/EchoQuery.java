package dev.decant.node.internals;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.net.Message;
import org.apache.cassandra.net.MessagingService;
import org.apache.cassandra.net.NoPayload;
import org.apache.cassandra.net.Verb;

/** A question of Decant's own between nodes. Cassandra takes no new kinds of message, so it rides on an echo. */
public record EchoQuery(String topic) {
    /** Empty if no answer comes in time. */
    public CompletableFuture<Optional<byte[]>> ask(InetAddressAndPort peer, byte[] question) {
        return PeerRequests.ask(peer, with(question, Message.out(Verb.ECHO_REQ, NoPayload.noPayload)))
                .thenApply(answer -> answer.flatMap(this::carriedBy));
    }

    public void answerWith(BiFunction<InetAddressAndPort, byte[], byte[]> answerer) {
        MessagingService.instance().inboundSink.add(message -> {
            Optional<byte[]> question = message.verb() == Verb.ECHO_REQ ? carriedBy(message) : Optional.empty();
            question.map(bytes -> with(answerer.apply(message.from(), bytes), message.emptyResponse()))
                    .ifPresent(answer -> MessagingService.instance().send(answer, message.from()));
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
