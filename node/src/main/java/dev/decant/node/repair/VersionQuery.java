package dev.decant.node.repair;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.io.ByteArrayDataInput;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import dev.decant.bulk.BulkNode.ShardKeys;
import dev.decant.bulk.BulkNode.Stamp;
import dev.decant.bulk.wire.RpcThreads;
import dev.decant.node.bulk.RowTable;
import dev.decant.node.internals.EchoQuery;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.port.WorkPriority;
import dev.decant.protocol.row.Coded;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Version;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.locator.InetAddressAndPort;

/**
 * Asks a replica in another site which of this node's rows it lacks. The question has each shard's hashes and a digest of their
 * versions. The answer lists the replica's own versions, but only for the shards whose digest differs.
 */
public final class VersionQuery {
    private static final EchoQuery ECHO = new EchoQuery("decant.versions", EchoQuery.Lane.BULKY);
    private static final int STORAGE_ID_BYTES = 16;

    private record Question(WorkPriority priority, String keyspace, List<ShardKeys> shards, List<Long> digests) {}

    private VersionQuery() {}

    /** Even a node that is catching up may answer: what it shows, it has. */
    public static void startAnswering() {
        // Apart, since the others wait out a hold.
        Executor handovers = RpcThreads.pool(2, RpcThreads.named("versions-handover"));
        Executor others = RpcThreads.pool(2, RpcThreads.named("versions"));
        ECHO.answerLaterWith((from, bytes) -> {
            Question question = readQuestion(bytes);
            long deadline = System.nanoTime() + DatabaseDescriptor.getRpcTimeout(NANOSECONDS);
            return CompletableFuture.supplyAsync(
                    () -> {
                        if (System.nanoTime() - deadline > 0) {
                            throw new Unavailable("nobody waits for the answer any more");
                        }
                        return answer(question);
                    },
                    question.priority == WorkPriority.HANDOVER ? handovers : others);
        });
    }

    /** For each shard, the hashes that the replica lacks. Empty if no answer comes in time. */
    static CompletableFuture<Optional<List<List<Long>>>> ask(
            InetAddressAndPort replica, String keyspace, List<HeldVersions> shards, WorkPriority priority) {
        ByteArrayDataOutput out = ByteStreams.newDataOutput();
        out.writeByte(priority.code());
        out.writeUTF(keyspace);
        out.writeInt(shards.size());
        for (HeldVersions held : shards) {
            out.write(HexFormat.of().parseHex(held.keys().storageId()));
            out.writeInt(held.keys().shard());
            out.writeByte(held.keys().hashes().size());
            held.keys().hashes().forEach(out::writeLong);
            out.writeLong(held.digest());
        }
        return ECHO.ask(replica, out.toByteArray()).thenApply(answer -> answer.map(bytes -> readAnswer(bytes, shards)));
    }

    private static Question readQuestion(byte[] bytes) {
        ByteArrayDataInput in = ByteStreams.newDataInput(bytes);
        Question question = new Question(
                Coded.of(WorkPriority.class, in.readByte()), in.readUTF(), new ArrayList<>(), new ArrayList<>());
        for (int left = in.readInt(); left > 0; left--) {
            byte[] id = new byte[STORAGE_ID_BYTES];
            in.readFully(id);
            int shard = in.readInt();
            List<Long> hashes = IntStream.range(0, in.readUnsignedByte())
                    .mapToObj(next -> in.readLong())
                    .toList();
            question.shards.add(new ShardKeys(HexFormat.of().formatHex(id), shard, hashes));
            question.digests.add(in.readLong());
        }
        return question;
    }

    private static byte[] answer(Question question) {
        List<HeldVersions> shards = HeldVersions.read(
                RowTable.of(question.keyspace), question.shards.iterator(), Long.MAX_VALUE, question.priority);
        ByteArrayDataOutput out = ByteStreams.newDataOutput();
        for (int i = 0; i < shards.size(); i++) {
            boolean differs = shards.get(i).digest() != question.digests.get(i);
            out.writeBoolean(differs);
            if (differs) {
                out.writeInt(shards.get(i).stamps().size());
                shards.get(i).stamps().forEach(stamp -> write(stamp, out));
            }
        }
        return out.toByteArray();
    }

    private static void write(Stamp stamp, ByteArrayDataOutput out) {
        out.writeLong(stamp.key().hash());
        out.writeUTF(stamp.key().text());
        out.writeLong(stamp.version().micros());
        out.writeLong(stamp.version().tag());
    }

    private static List<List<Long>> readAnswer(byte[] bytes, List<HeldVersions> shards) {
        ByteArrayDataInput in = ByteStreams.newDataInput(bytes);
        List<List<Long>> lacking = new ArrayList<>();
        for (HeldVersions held : shards) {
            lacking.add(in.readBoolean() ? Stamp.hashesLackingIn(readStamps(in), held.stamps()) : List.of());
        }
        return lacking;
    }

    private static List<Stamp> readStamps(ByteArrayDataInput in) {
        List<Stamp> stamps = new ArrayList<>();
        for (int left = in.readInt(); left > 0; left--) {
            stamps.add(new Stamp(new Key(in.readLong(), in.readUTF()), new Version(in.readLong(), in.readLong())));
        }
        return stamps;
    }
}
