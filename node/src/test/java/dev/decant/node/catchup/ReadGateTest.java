package dev.decant.node.catchup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.node.StorageEngine;
import dev.decant.node.bulk.ChangeRecorder;
import dev.decant.node.bulk.RowTable;
import dev.decant.node.changes.ChangeLogFolder;
import dev.decant.node.internals.MessageHooks;
import dev.decant.protocol.row.Storage;
import java.io.IOException;
import java.lang.reflect.Constructor;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.apache.cassandra.db.Mutation;
import org.apache.cassandra.db.partitions.PartitionUpdate;
import org.apache.cassandra.dht.Murmur3Partitioner.LongToken;
import org.apache.cassandra.hints.Hint;
import org.apache.cassandra.hints.HintMessage;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.locator.TokenMetadata;
import org.apache.cassandra.net.Message;
import org.apache.cassandra.net.MessagingService;
import org.apache.cassandra.net.Verb;
import org.apache.cassandra.schema.TableId;
import org.apache.cassandra.service.StorageService;
import org.apache.cassandra.utils.ByteBufferUtil;
import org.apache.cassandra.utils.FBUtilities;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A sender deletes a hint that is acknowledged, and sends any other again. */
class ReadGateTest {
    private static final UUID SELF = UUID.randomUUID();
    private static final BlockingQueue<Verb> ANSWERS = new LinkedBlockingQueue<>();

    private final TokenMetadata ring = StorageService.instance.getTokenMetadata();
    private final RowTable table = StorageEngine.createRowTable();
    private final ReadGate gate = new ReadGate();

    @BeforeAll
    static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws IOException {
        StorageEngine.start(dir);
        ChangeRecorder.start(new ChangeLogFolder(dir.resolve("changes"), 1 << 20, ChangeLogFolder.History.ALTERED));
        MessageHooks.filterOutbound((message, to) -> !ANSWERS.add(message.verb()));
    }

    @BeforeEach
    void forgetTheRing() {
        ring.clearUnsafe();
        ring.updateHostId(SELF, FBUtilities.getBroadcastAddressAndPort());
        ANSWERS.clear();
        gate.shut();
    }

    @AfterEach
    void open() {
        gate.open();
    }

    @Test
    void aHintIsTakenOnlyOnceTheNodeHasItsToken() throws Exception {
        receive(hint());
        assertThat(ANSWERS).isEmpty();

        ring.updateNormalToken(new LongToken(0), FBUtilities.getBroadcastAddressAndPort());
        receive(hint());

        assertThat(ANSWERS.poll(1, TimeUnit.MINUTES)).isEqualTo(Verb.HINT_RSP);
        assertThat(table.store().getCurrentMemtable().isClean()).isFalse();
    }

    @Test
    void norIsItAcknowledgedWhileTheNodeKnowsOnlyOthersTokens() throws Exception {
        InetAddressAndPort peer = InetAddressAndPort.getByName("127.0.0.2");
        ring.updateHostId(UUID.randomUUID(), peer);
        ring.updateNormalToken(new LongToken(0), peer);

        receive(hint());

        assertThat(ANSWERS).isEmpty();
    }

    @Test
    void aHintForAnUnknownTableIsDiscardedOnlyOnceTheNodeHasCaughtUp() throws Exception {
        receive(TableId.generate());
        assertThat(ANSWERS).isEmpty();

        gate.open();
        receive(TableId.generate());

        assertThat(List.copyOf(ANSWERS)).containsExactly(Verb.HINT_RSP);
    }

    private Hint hint() {
        Mutation write = new Mutation(PartitionUpdate.singleRowUpdate(
                table.store().metadata(),
                table.partition(new Storage("0".repeat(32), "hot", 1), 0),
                table.row(0, ByteBufferUtil.bytes("key"), 1, ByteBuffer.allocate(1))));
        return Hint.create(write, System.currentTimeMillis());
    }

    private static void receive(Object hintOrUnknownTable) throws ReflectiveOperationException {
        Constructor<HintMessage> message =
                HintMessage.class.getDeclaredConstructor(UUID.class, hintOrUnknownTable.getClass());
        message.setAccessible(true);
        MessagingService.instance()
                .inboundSink
                .accept(Message.out(Verb.HINT_REQ, message.newInstance(SELF, hintOrUnknownTable)));
    }
}
