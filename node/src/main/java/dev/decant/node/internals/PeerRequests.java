package dev.decant.node.internals;

import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.cassandra.db.Mutation;
import org.apache.cassandra.db.ReadCommand;
import org.apache.cassandra.db.SinglePartitionReadCommand;
import org.apache.cassandra.db.SystemKeyspace;
import org.apache.cassandra.exceptions.RequestFailureReason;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.net.ConnectionType;
import org.apache.cassandra.net.Message;
import org.apache.cassandra.net.MessagingService;
import org.apache.cassandra.net.NoPayload;
import org.apache.cassandra.net.RequestCallbackWithFailure;
import org.apache.cassandra.net.Verb;
import org.apache.cassandra.schema.Schema;
import org.apache.cassandra.schema.SchemaConstants;
import org.apache.cassandra.schema.SchemaPushVerbHandler;
import org.apache.cassandra.service.StorageService;
import org.apache.cassandra.utils.ByteBufferUtil;
import org.apache.cassandra.utils.FBUtilities;
import org.jspecify.annotations.Nullable;

/** Questions to another node of the ring. No answer in time counts as no. */
public final class PeerRequests {
    private PeerRequests() {}

    /** Only once Cassandra has read its configuration, which has the port. */
    public static List<InetAddressAndPort> resolve(List<String> addresses) throws UnknownHostException {
        List<InetAddressAndPort> peers = new ArrayList<>();
        for (String address : addresses) {
            peers.add(InetAddressAndPort.getByName(address));
        }
        return peers;
    }

    /** Only a node that runs and has caught up does. */
    public static CompletableFuture<Boolean> answersReads(InetAddressAndPort peer) {
        ReadCommand nothing = SinglePartitionReadCommand.fullPartitionRead(
                Schema.instance.getTableMetadata(SchemaConstants.SYSTEM_KEYSPACE_NAME, SystemKeyspace.LOCAL),
                FBUtilities.nowInSeconds(),
                ByteBufferUtil.bytes("probe"));
        return ask(peer, Message.out(Verb.READ_REQ, nothing)).thenApply(Optional::isPresent);
    }

    public static CompletableFuture<Boolean> hasSchema(InetAddressAndPort peer, UUID version) {
        return ask(peer, Message.out(Verb.SCHEMA_VERSION_REQ, NoPayload.noPayload))
                .thenApply(answer ->
                        answer.filter(it -> version.equals(it.payload)).isPresent());
    }

    /** Merges the peer's schema into this node's, soon. Cassandra does so too, but never again once an answer is lost. */
    public static CompletableFuture<Void> pullSchema(InetAddressAndPort peer) {
        return ask(peer, Message.out(Verb.SCHEMA_PULL_REQ, NoPayload.noPayload))
                .thenAccept(answer -> answer.ifPresent(schema -> {
                    List<Mutation> mutations = ((Collection<?>) schema.payload)
                            .stream().map(Mutation.class::cast).toList();
                    SchemaPushVerbHandler.instance.doVerb(
                            Message.<Collection<Mutation>>out(Verb.SCHEMA_PUSH_REQ, mutations));
                }));
    }

    private static CompletableFuture<Optional<Message<?>>> ask(InetAddressAndPort peer, Message<?> question) {
        return ask(peer, question, null);
    }

    /** Empty if no answer comes in time. */
    static CompletableFuture<Optional<Message<?>>> ask(
            InetAddressAndPort peer, Message<?> question, @Nullable ConnectionType connection) {
        // Cassandra's stop waits, for up to a minute, for a moment at which no question is open.
        if (StorageService.instance.isShutdown()) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        CompletableFuture<Optional<Message<?>>> result = new CompletableFuture<>();
        MessagingService.instance()
                .sendWithCallback(
                        question,
                        peer,
                        new RequestCallbackWithFailure<Object>() {
                            @Override
                            public void onResponse(Message<Object> answer) {
                                result.complete(Optional.of(answer));
                            }

                            @Override
                            public void onFailure(InetAddressAndPort from, RequestFailureReason reason) {
                                result.complete(Optional.empty());
                            }
                        },
                        connection);
        return result;
    }
}
