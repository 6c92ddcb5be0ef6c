package dev.decant.node.catchup;

import com.google.common.primitives.Longs;
import dev.decant.node.internals.EchoQuery;
import dev.decant.protocol.catchup.RollCall;
import java.util.function.Consumer;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.utils.FBUtilities;

/** Runs the {@link RollCall} between nodes. */
final class ResumeDetector {
    private static final EchoQuery ROLL = new EchoQuery("decant.roll");

    private final RollCall<InetAddressAndPort> roll = new RollCall<>(System.currentTimeMillis());

    ResumeDetector(DiskGenerations book) {
        String self = FBUtilities.getBroadcastAddressAndPort().getHostAddressAndPort();
        // With this node's name, since another's book holds other calls.
        ROLL.answerWith((from, call) ->
                Longs.toByteArray(book.hear(from.getHostAddressAndPort() + " to " + self, Longs.fromByteArray(call))));
    }

    void call(InetAddressAndPort witness, Consumer<String> ifResumed) {
        ROLL.ask(witness, Longs.toByteArray(roll.callTo(witness)))
                .thenAccept(answer -> answer.map(Longs::fromByteArray).ifPresent(heard -> {
                    if (!roll.accept(witness, heard)) {
                        ifResumed.accept("the machine was resumed from an old snapshot: " + witness
                                + " has seen this node get further");
                    }
                }));
    }
}
