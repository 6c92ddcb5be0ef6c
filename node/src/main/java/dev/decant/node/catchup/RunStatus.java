package dev.decant.node.catchup;

import dev.decant.protocol.port.ReplicaPeers.Status;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import org.apache.cassandra.gms.Gossiper;
import org.apache.cassandra.locator.InetAddressAndPort;

/** Tells any other node which run of this one it is talking to, and how that is doing. */
public final class RunStatus {
    private static final EchoQuery ECHO = new EchoQuery("decant.status");

    /** @param filesSetAside how many files wait for the operator in the node's quarantine */
    record Report(Status status, int filesSetAside) {
        private static final int BYTES = Long.BYTES + 1 + Integer.BYTES;

        private byte[] toBytes() {
            return ByteBuffer.allocate(BYTES)
                    .putLong(status.run())
                    .put((byte) (status.caughtUp() ? 1 : 0))
                    .putInt(filesSetAside)
                    .array();
        }

        private static Report of(byte[] bytes) {
            ByteBuffer in = ByteBuffer.wrap(bytes);
            return new Report(new Status(in.getLong(), in.get() == 1), in.getInt());
        }
    }

    private final long run = new SecureRandom().nextLong();
    private final ReadGate gate;
    private final IntSupplier filesSetAside;

    /** Call it before the node listens. */
    public RunStatus(ReadGate gate, IntSupplier filesSetAside) {
        this.gate = gate;
        this.filesSetAside = filesSetAside;
        ECHO.answerWith((from, question) -> own().toBytes());
    }

    Report own() {
        return new Report(new Status(run, gate.isOpen()), filesSetAside.getAsInt());
    }

    /** Empty if the peer is down, or does not answer in time. */
    static CompletableFuture<Optional<Report>> of(InetAddressAndPort peer) {
        return Gossiper.instance.isAlive(peer)
                ? ECHO.ask(peer, new byte[1]).thenApply(answer -> answer.map(Report::of))
                : CompletableFuture.completedFuture(Optional.empty());
    }
}
