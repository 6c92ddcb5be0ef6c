package dev.decant.node.internals;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.InetAddresses;
import dev.decant.node.StorageEngine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.net.ForwardingInfo;
import org.apache.cassandra.net.Message;
import org.apache.cassandra.net.NoPayload;
import org.apache.cassandra.net.Verb;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class EnvelopeTest {
    @BeforeAll
    static void startCassandra(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws IOException {
        StorageEngine.start(dir);
    }

    @Test
    void anotherForwarderReachesTheSameReplicasUnderTheSameId() {
        Envelope write = writeToNodesOneTwoAndThree();

        Envelope routed = write.forwardedByAnyOf(List.of(node(4), node(3), node(2)));

        assertThat(routed.to()).isEqualTo(node(3));
        List<Envelope> forwards = Envelope.forwardsOf(routed.message());
        assertThat(forwards).extracting(Envelope::to).containsExactlyInAnyOrder(node(1), node(2));
        assertThat(forwards).extracting(Envelope::message).allSatisfy(forward -> {
            assertThat(forward.id()).isEqualTo(write.message().id());
            assertThat(forward.respondTo()).isEqualTo(node(9));
            assertThat(Envelope.forwardsOf(forward)).isEmpty();
        });
    }

    @Test
    void aWriteKeepsItsForwarderUnlessAnotherOfItsReplicasIsPreferred() {
        Envelope write = writeToNodesOneTwoAndThree();

        assertThat(write.forwardedByAnyOf(List.of(node(4)))).isSameAs(write);
        assertThat(write.forwardedByAnyOf(List.of(node(1), node(2)))).isSameAs(write);
    }

    @Test
    void everyReplicaLearnsThatAWriteIsAwaited() {
        Envelope write = writeToNodesOneTwoAndThree();

        assertThat(Envelope.forwardsOf(write.message())).noneMatch(it -> Envelope.isAwaited(it.message()));
        assertThat(Envelope.forwardsOf(write.awaited().message()))
                .hasSize(2)
                .allMatch(it -> Envelope.isAwaited(it.message()));
    }

    private static Envelope writeToNodesOneTwoAndThree() {
        Message<?> write = Message.builder(Verb.ECHO_REQ, NoPayload.noPayload)
                .from(node(9))
                .withId(7)
                .build();
        return new Envelope(
                write.withForwardTo(new ForwardingInfo(List.of(node(2), node(3)), new long[] {7, 7})), node(1));
    }

    private static InetAddressAndPort node(int number) {
        return InetAddressAndPort.getByAddress(InetAddresses.forString("127.0.0." + number));
    }
}
