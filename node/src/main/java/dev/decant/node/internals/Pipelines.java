package dev.decant.node.internals;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.util.AttributeKey;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.apache.cassandra.net.FrameDecoderCrc;
import org.apache.cassandra.transport.CBUtil;
import org.apache.cassandra.transport.ServerConnection;
import org.apache.cassandra.transport.messages.StartupMessage;
import org.apache.cassandra.utils.FBUtilities;

/** How far Cassandra has got with a connection that it accepted, by the names of the handlers that it gave it. */
public final class Pipelines {
    private static final AttributeKey<Object> CONNECTION = AttributeKey.valueOf("CONN");
    private static final String FRAME_DECODER = "frameDecoder";

    private Pipelines() {}

    /** Only for a connection that has yet to send anything. */
    public static boolean isCql(Channel channel) {
        return channel.pipeline().get("initialHandler") != null;
    }

    /** The first two see the bytes between TLS and Cassandra, and the last every error before Cassandra reports it. */
    public static void addAroundCql(Channel channel, ChannelHandler in, ChannelHandler out, ChannelHandler errors) {
        channel.pipeline()
                .addBefore("envelopeEncoder", null, in)
                .addBefore("envelopeEncoder", null, out)
                .addBefore("exceptionHandler", null, errors);
    }

    /** On a ring without a password, a client has as soon as it has sent STARTUP. */
    public static boolean hasLoggedIn(Channel channel) {
        return channel.attr(CONNECTION).get() instanceof ServerConnection connection
                && connection.getClientState().getUser() != null;
    }

    /** What the body of a STARTUP asks for, read as Cassandra reads it. Throws if it is malformed. */
    public static Stream<String> compressionsIn(ByteBuf startup) {
        return CBUtil.readStringMap(startup).entrySet().stream()
                .filter(option ->
                        option.getKey().toUpperCase(Locale.getDefault()).equals(StartupMessage.COMPRESSION))
                .map(Map.Entry::getValue);
    }

    public static boolean expectsFrames(Channel channel) {
        return channel.pipeline().get(FRAME_DECODER) != null;
    }

    public static boolean inflatesFrames(Channel channel) {
        return !(channel.pipeline().get(FRAME_DECODER) instanceof FrameDecoderCrc);
    }

    /** Cassandra's timer for a handshake would keep a closed connection on the heap for 30 s, with all of its TLS. */
    public static void cancelHandshakeTimer(Channel channel) {
        ChannelHandler handshake = channel.pipeline().get("handshake");
        try {
            if (handshake != null
                    && FBUtilities.getProtectedField(handshake.getClass(), "handshakeTimeout")
                                    .get(handshake)
                            instanceof Future<?> timer) {
                timer.cancel(false);
            }
        } catch (IllegalAccessException e) {
            throw new AssertionError("the field was made accessible", e);
        }
    }

    /** Another node has passed mutual TLS, where the ring has that, and Cassandra's own handshake. */
    public static boolean isPeerAccepted(Channel channel) {
        return channel.pipeline().get("deserialize") != null
                || channel.pipeline().get("streamInbound") != null;
    }
}
