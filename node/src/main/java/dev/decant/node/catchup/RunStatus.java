package dev.decant.node.catchup;

import dev.decant.node.internals.EchoQuery;
import dev.decant.protocol.port.ReplicaPeers.Status;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.cassandra.gms.Gossiper;
import org.apache.cassandra.locator.InetAddressAndPort;

/** Tells any other node which run of this one it is talking to, and how that is doing. */
public final class RunStatus {
    private static final EchoQuery ECHO = new EchoQuery("decant.status");

    private RunStatus() {}

    /** Call it before the node listens. */
    public static void publish(ReadGate gate) {
        long run = new SecureRandom().nextLong();
        ECHO.answerWith((from, question) -> ByteBuffer.allocate(Long.BYTES + 1)
                .putLong(run)
                .put((byte) (gate.isOpen() ? 1 : 0))
                .array());
    }

    /** Empty if the peer is down, or does not answer in time. */
    static CompletableFuture<Optional<Status>> of(InetAddressAndPort peer) {
        return Gossiper.instance.isAlive(peer)
                ? ECHO.ask(peer, new byte[1])
                        .thenApply(answer ->
                                answer.map(ByteBuffer::wrap).map(in -> new Status(in.getLong(), in.get() == 1)))
                : CompletableFuture.completedFuture(Optional.empty());
    }
}
