package dev.decant.node.internals;

import java.lang.reflect.Field;
import java.util.Optional;
import org.apache.cassandra.db.Mutation;
import org.apache.cassandra.hints.Hint;
import org.apache.cassandra.hints.HintMessage;
import org.apache.cassandra.net.Message;
import org.apache.cassandra.service.StorageProxy;
import org.apache.cassandra.service.StorageService;
import org.apache.cassandra.utils.FBUtilities;

/** Opens the messages that bring a write, or its hint. */
public final class IncomingWrites {
    private static final Field ADDRESSEE = FBUtilities.getProtectedField(HintMessage.class, "hostId");
    private static final Field HINT = FBUtilities.getProtectedField(HintMessage.class, "hint");
    private static final Field MUTATION = FBUtilities.getProtectedField(Hint.class, "mutation");

    private IncomingWrites() {}

    /**
     * Empty for a hint that Cassandra would not apply: one that has expired, or is for a table or a node other than this one's,
     * or comes before this node knows its place in the ring.
     */
    public static Optional<Mutation> mutationOf(Message<?> message) {
        if (message.payload instanceof Mutation mutation) {
            return Optional.of(mutation);
        }
        return Optional.ofNullable((Hint) Stages.read(HINT, message.payload))
                .filter(hint -> hint.isLive()
                        && Stages.read(ADDRESSEE, message.payload).equals(StorageService.instance.getLocalHostUUID()))
                .map(hint -> (Mutation) Stages.read(MUTATION, hint))
                // Cassandra's look-up fails in a ring without tokens.
                .filter(mutation -> !StorageService.instance
                        .getTokenMetadata()
                        .sortedTokens()
                        .isEmpty())
                .filter(StorageProxy.instance::appliesLocally);
    }
}
