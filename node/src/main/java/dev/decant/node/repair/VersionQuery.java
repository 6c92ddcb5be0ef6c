package dev.decant.node.repair;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.io.ByteArrayDataInput;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import dev.decant.bulk.BulkNode.ShardKeys;
import dev.decant.bulk.wire.RpcThreads;
import dev.decant.node.admission.BackgroundBudget;
import dev.decant.node.bulk.RowTable;
import dev.decant.node.internals.EchoQuery;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.port.WorkPriority;
import dev.decant.protocol.row.Coded;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.locator.InetAddressAndPort;

/**
 * Asks a replica in another site in which of this node's rows it differs. The question has a fingerprint for each hash, and the
 * answer a bit.
 */
public final class VersionQuery {
    /** Cassandra drops a connection on which a message's parameters take over 32 KiB. A key takes up to 37 bytes. */
    static final int MOST_KEYS = 800;

    private static final EchoQuery ECHO = new EchoQuery("decant.versions", EchoQuery.Lane.BULKY);
    private static final int STORAGE_ID_BYTES = 16;

    /** The two replicas that are asked pay for three to log, sync, flush and compact it. */
    private static final long NANOS_PER_ROW_TAKEN = 150_000;

    private record Question(WorkPriority priority, String keyspace, List<ShardKeys> shards, List<Long> fingerprints) {}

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

    /** For each shard, the hashes of the rows that the replica lacks, or has in another version. Empty if no answer comes in time. */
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
            held.fingerprints().forEach(out::writeLong);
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
            hashes.forEach(hash -> question.fingerprints.add(in.readLong()));
        }
        return question;
    }

    private static byte[] answer(Question question) {
        List<Long> own =
                HeldVersions.readAll(RowTable.of(question.keyspace), question.shards, question.priority).stream()
                        .flatMap(held -> held.fingerprints().stream())
                        .toList();
        BitSet same = new BitSet();
        for (int i = 0; i < own.size(); i++) {
            same.set(i, own.get(i).equals(question.fingerprints.get(i)));
        }
        // No other site's budget can see what its rows cost here, and after a cut all sites send at once.
        BackgroundBudget.NODE.admit(question.priority, 0, (own.size() - same.cardinality()) * NANOS_PER_ROW_TAKEN);
        return same.toByteArray();
    }

    private static List<List<Long>> readAnswer(byte[] bytes, List<HeldVersions> shards) {
        BitSet same = BitSet.valueOf(bytes);
        List<List<Long>> differing = new ArrayList<>();
        int next = 0;
        for (HeldVersions held : shards) {
            List<Long> ofShard = new ArrayList<>();
            for (long hash : held.keys().hashes()) {
                if (!same.get(next++)) {
                    ofShard.add(hash);
                }
            }
            differing.add(ofShard);
        }
        return differing;
    }
}
