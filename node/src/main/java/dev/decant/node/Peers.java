package dev.decant.node;

import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.apache.cassandra.db.ReadCommand;
import org.apache.cassandra.db.SinglePartitionReadCommand;
import org.apache.cassandra.db.SystemKeyspace;
import org.apache.cassandra.exceptions.RequestFailureReason;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.net.Message;
import org.apache.cassandra.net.MessagingService;
import org.apache.cassandra.net.NoPayload;
import org.apache.cassandra.net.RequestCallbackWithFailure;
import org.apache.cassandra.net.Verb;
import org.apache.cassandra.schema.Schema;
import org.apache.cassandra.schema.SchemaConstants;
import org.apache.cassandra.utils.ByteBufferUtil;
import org.apache.cassandra.utils.FBUtilities;

/** Questions to another node of the ring. No answer in time counts as no. */
public final class Peers {
    private Peers() {}

    /** Only a node that runs and has caught up does. */
    public static CompletableFuture<Boolean> answersReads(InetAddressAndPort peer) {
        ReadCommand nothing = SinglePartitionReadCommand.fullPartitionRead(
                Schema.instance.getTableMetadata(SchemaConstants.SYSTEM_KEYSPACE_NAME, SystemKeyspace.LOCAL),
                FBUtilities.nowInSeconds(),
                ByteBufferUtil.bytes("probe"));
        return ask(peer, Message.out(Verb.READ_REQ, nothing), answer -> true);
    }

    public static CompletableFuture<Boolean> hasSchema(InetAddressAndPort peer, UUID version) {
        return ask(peer, Message.out(Verb.SCHEMA_VERSION_REQ, NoPayload.noPayload), version::equals);
    }

    private static CompletableFuture<Boolean> ask(InetAddressAndPort peer, Message<?> question, Predicate<Object> yes) {
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        MessagingService.instance().sendWithCallback(question, peer, new RequestCallbackWithFailure<Object>() {
            @Override
            public void onResponse(Message<Object> answer) {
                result.complete(yes.test(answer.payload));
            }

            @Override
            public void onFailure(InetAddressAndPort from, RequestFailureReason reason) {
                result.complete(false);
            }
        });
        return result;
    }
}
