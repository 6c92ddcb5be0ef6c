package dev.decant.node.internals;

import static java.util.stream.Collectors.groupingBy;

import io.netty.channel.EventLoop;
import java.lang.reflect.Field;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.net.ForwardingInfo;
import org.apache.cassandra.net.Message;
import org.apache.cassandra.net.MessageFlag;
import org.apache.cassandra.net.MessagingService;
import org.apache.cassandra.net.OutboundConnection;
import org.apache.cassandra.net.OutboundConnections;
import org.apache.cassandra.net.ParamType;
import org.apache.cassandra.utils.FBUtilities;

/** A message, and the node that it goes to. */
public record Envelope(Message<?> message, InetAddressAndPort to) {
    private static final Field EVENT_LOOP = FBUtilities.getProtectedField(OutboundConnection.class, "eventLoop");

    /** What Cassandra would pass on to its neighbours, on getting this write from another site. */
    public static List<Envelope> forwardsOf(Message<?> write) {
        List<InetAddressAndPort> neighbours = forwardedTo(write);
        if (neighbours.isEmpty()) {
            return List.of();
        }
        Message<?> forward = Message.builder(write)
                .withoutParam(ParamType.FORWARD_TO)
                .withParam(ParamType.RESPOND_TO, write.from())
                .build();
        return neighbours.stream().map(to -> new Envelope(forward, to)).toList();
    }

    private static List<InetAddressAndPort> forwardedTo(Message<?> write) {
        List<InetAddressAndPort> neighbours = new ArrayList<>();
        if (write.forwardTo() != null) {
            write.forwardTo().forEach((id, neighbour) -> neighbours.add(neighbour));
        }
        return neighbours;
    }

    /** The same write for the same replicas, by way of the first of these nodes that is one of them, if any is. */
    public Envelope forwardedByAnyOf(Iterable<InetAddressAndPort> preferred) {
        List<InetAddressAndPort> others = forwardedTo(message);
        for (InetAddressAndPort forwarder : preferred) {
            if (forwarder.equals(to)) {
                break;
            }
            if (others.remove(forwarder)) {
                others.add(to);
                // The coordinator awaits every replica's answer under the one id.
                long[] ids = new long[others.size()];
                Arrays.fill(ids, message.id());
                return new Envelope(message.withForwardTo(new ForwardingInfo(others, ids)), forwarder);
            }
        }
        return this;
    }

    /** Tells the replicas that someone waits for their answers, by a flag that Cassandra heeds only on reads. */
    public Envelope awaited() {
        return new Envelope(message.withFlag(MessageFlag.TRACK_REPAIRED_DATA), to);
    }

    public static boolean isAwaited(Message<?> write) {
        return write.trackRepairedData();
    }

    /** Whether it would share a frame with others, on a connection that Cassandra has made already. */
    public boolean canShareAFrame() {
        return MessagingService.instance().channelManagers.containsKey(to)
                && message.serializedSize(MessagingService.current_version)
                        <= OutboundConnections.LARGE_MESSAGE_THRESHOLD;
    }

    public void send() {
        MessagingService.instance().send(message, to);
    }

    /** Sends each node's messages in as few frames as they fit in, and past the outbound filters. */
    public static void sendTogether(List<Envelope> envelopes) {
        envelopes.stream().collect(groupingBy(Envelope::to)).forEach((to, together) -> {
            OutboundConnections connections =
                    MessagingService.instance().channelManagers.get(to);
            if (connections == null) {
                together.forEach(Envelope::send);
            } else {
                // The connection's own thread cannot begin a frame before it has queued them all.
                ((EventLoop) Stages.read(EVENT_LOOP, connections.small)).execute(() -> enqueue(connections, together));
            }
        });
    }

    private static void enqueue(OutboundConnections connections, List<Envelope> together) {
        try {
            for (Envelope envelope : together) {
                connections.enqueue(envelope.message, null);
            }
        } catch (ClosedChannelException closed) {
            // As if the network had lost them: a write that gets no answer becomes a hint.
        }
    }
}
