package dev.decant.lab.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import dev.decant.bulk.BulkNode;
import dev.decant.bulk.BulkNode.Load;
import dev.decant.bulk.BulkNode.StorageRef;
import dev.decant.bulk.ShardOwners;
import dev.decant.bulk.wire.RpcAddress;
import dev.decant.bulk.wire.RpcClient;
import dev.decant.bulk.wire.RpcCredentials;
import dev.decant.cassandra.RingConfig;
import dev.decant.cluster.ClusterException;
import dev.decant.cluster.ClusterProcess;
import dev.decant.cluster.ClusterProcess.Role;
import dev.decant.lab.faults.DataFolderFaults;
import dev.decant.lab.faults.ProcessLogs;
import dev.decant.lab.load.RetryingCalls;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Storage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** One bad disk must not spoil a second, end a process, or lead to a wrong answer. */
abstract class DamageCases extends SiteCases {
    private static final String ROWS = "data/decant_hot/rows-\\w+/";
    private static final Duration PATIENCE = Duration.ofMinutes(3);

    DamageCases(RealStore store) {
        super(store);
    }

    @Test
    void aDamagedBloomFilterIsNeitherBelievedNorPassedOn() throws IOException {
        writeEverywhere();
        flush(a);
        kill(a);
        zeroFrom(2 * Integer.BYTES, new DataFolderFaults(a).files(ROWS + ".*Filter.db"));
        start(a);
        awaitReady(a);
        emptyAndStart(c);
        awaitReady(c);
        assertEveryRowIsOn(a, c);
        assertThat(filesSetAside(a)).isPositive();
    }

    @Test
    void aDamagedBloomFilterIsNotBelievedWithoutItsChecksumsEither() throws IOException {
        writeEverywhere();
        flush(a);
        kill(a);
        DataFolderFaults.delete(Path.of(a.dataDir(), "checksums"));
        zeroFrom(2 * Integer.BYTES, new DataFolderFaults(a).files(ROWS + ".*Filter.db"));
        start(a);
        awaitReady(a);
        assertEveryRowIsOn(a);
    }

    /** Checksums are not synced, and after a reboot the files' times show nothing. */
    @Test
    void aDamagedBloomFilterIsNotBelievedAfterALossOfPowerThatTookItsChecksums() throws IOException {
        writeEverywhere();
        flush(a);
        kill(a);
        DataFolderFaults.delete(Path.of(a.dataDir(), "checksums", "decant_hot"));
        zeroFrom(2 * Integer.BYTES, new DataFolderFaults(a).files(ROWS + ".*Filter.db"));
        store.reboot(a);
        start(a);
        awaitReady(a);
        assertEveryRowIsOn(a);
    }

    @Test
    void anIndexThatGoesBadUnderARunningNodeIsNotBelieved() throws IOException {
        writeEverywhere();
        flush(a);
        for (Path index : new DataFolderFaults(a).files(ROWS + ".*Partitions.db")) {
            Files.write(index, new byte[(int) Files.size(index)], StandardOpenOption.WRITE);
        }
        assertThat(firstCountOn(a, storage)).isEqualTo(rows.size());
    }

    /** The values do not compress, so the two files have their chunks at the same offsets. */
    @Test
    void anOlderFilesDataUnderARunningNodeIsNotBelieved() throws IOException {
        byte[] value = new byte[400_000];
        String row = "storage = 0x" + storage.id() + " AND shard = 0 AND hash = 0 AND key = 'k'";
        List<Path> versions = new ArrayList<>();
        flush(a);
        try (CqlSession session = store.connect()) {
            for (int version = 1; version <= 2; version++) {
                List<Path> earlier = new DataFolderFaults(a).files(ROWS + "[^/]*Data.db");
                new Random(version).nextBytes(value);
                session.execute(SimpleStatement.newInstance(
                                "UPDATE decant_hot.rows USING TIMESTAMP " + version + " SET cell = ? WHERE " + row,
                                ByteBuffer.wrap(value))
                        .setConsistencyLevel(ConsistencyLevel.ALL));
                flush(a);
                new DataFolderFaults(a)
                        .files(ROWS + "[^/]*Data.db").stream()
                                .filter(file -> !earlier.contains(file))
                                .forEach(versions::add);
            }
        }
        Files.write(versions.get(1), Files.readAllBytes(versions.get(0)), StandardOpenOption.WRITE);

        await(() -> {
            try (CqlSession session = store.connect()) {
                ByteBuffer read = session.execute(
                                SimpleStatement.newInstance("SELECT cell FROM decant_hot.rows WHERE " + row)
                                        .setConsistencyLevel(ConsistencyLevel.LOCAL_ONE)
                                        .setNode(nodeOf(session, a)))
                        .one()
                        .getByteBuffer(0);
                assertThat(read).isEqualTo(ByteBuffer.wrap(value));
                return true;
            } catch (DriverException refused) {
                return false;
            }
        });
    }

    @Test
    void damagedDataThatANeighboursCatchUpMeetsEndsNoProcess() {
        writeEverywhere();
        flush(b);
        new DataFolderFaults(b).files(ROWS + ".*Data.db").forEach(DamageCases::flipInTheMiddle);
        emptyAndStart(a);
        await(() -> cluster.isReady(a.name()) || !cluster.isRunning(b.name()));
        assertThat(cluster.isRunning(b.name()))
                .as("the damaged node still runs")
                .isTrue();
        awaitReady(b, a);
        assertEveryRowIsOn(a, b);
    }

    @Test
    void aReplicaThatMissedALoadDoesNotAdoptADamagedFile() {
        writeEverywhere();
        Storage loaded = Samples.storage("hot", 1);
        long setAside = filesSetAside(c);
        kill(c);
        // A mover would have so few rows loaded without a file.
        StorageRef from = new StorageRef("decant_hot", storage);
        StorageRef to = new StorageRef("decant_hot", loaded);
        ask(a, bulk -> {
            ShardOwners holders = bulk.locate(to, HashRange.ALL).at(0).holders();
            return bulk.load(new Load(from, bulk.locate(from, HashRange.ALL), to, List.of(HashRange.ALL), holders, 0));
        });
        String kept = ROWS + "tmp/.*Data.db";
        ClusterProcess writer = new DataFolderFaults(a).files(kept).isEmpty() ? b : a;
        assertThat(new DataFolderFaults(writer).files(kept)).isNotEmpty().allMatch(DamageCases::flipInTheMiddle);
        start(c);
        // The writer lets go of the file when it is taken, or when it finds the damage itself.
        await(() -> new DataFolderFaults(writer).files(kept).isEmpty());
        awaitReady(c);
        assertThat(firstCountOn(c, loaded)).isIn(0L, (long) rows.size());
        assertThat(firstCountOn(writer, loaded)).isEqualTo(rows.size());
        assertThat(filesSetAside(c)).isEqualTo(setAside);
    }

    @Test
    void aWriteThatTheCommitLogHasLostComesBackBeforeTheNodeAnswers() throws IOException {
        writeEverywhere();
        String id = new String(HexFormat.of().parseHex(storage.id()), ISO_8859_1);
        // Paused, so that the damage comes before its death, and the files' times show nothing.
        cluster.pause(a.name());
        for (Path segment : new DataFolderFaults(a).files("commitlog/[^/]*")) {
            String log = Files.readString(segment, ISO_8859_1);
            for (int at = log.indexOf(id); at >= 0; at = log.indexOf(id, at + 1)) {
                DataFolderFaults.flip(segment, at, 1);
            }
        }
        kill(a);
        start(a);
        awaitReady(a);
        assertEveryRowIsOn(a);
    }

    @Test
    void aCommitLogThatHasLostItsEndIsNotTakenForAShortOne() throws IOException {
        writeEverywhere();
        cluster.pause(a.name());
        int header = 20;
        zeroFrom(header, new DataFolderFaults(a).files("commitlog/[^/]*"));
        kill(a);
        start(a);
        awaitReady(a);
        assertEveryRowIsOn(a);
    }

    @Test
    void aCommitLogThatIsDeletedBeforeAKillIsMissed() {
        writeEverywhere();
        deleteUnseen("commitlog/[^/]*");
        assertEveryRowIsOn(a);
    }

    @Test
    void anSSTableThatIsDeletedBeforeAKillIsMissed() {
        writeEverywhere();
        flush(a);
        deleteUnseen(ROWS + "[^/]*Data.db");
        assertEveryRowIsOn(a);
    }

    /** The marker beats once more afterwards, so the folders' times show nothing. */
    private void deleteUnseen(String files) {
        cluster.pause(a.name());
        new DataFolderFaults(a).files(files).forEach(DataFolderFaults::delete);
        cluster.resume(a.name());
        RetryingCalls.sleep(Duration.ofMillis(100));
        kill(a);
        start(a);
        awaitReady(a);
    }

    @Test
    void aNodeStartsWithoutAPartOfItsSchema() {
        writeEverywhere();
        kill(a);
        new DataFolderFaults(a).files("data/system_schema/columns-.*").forEach(DataFolderFaults::delete);
        start(a);
        awaitReady(a);
        assertEveryRowIsOn(a);
    }

    /** As when the answer to its request is lost, after which Cassandra does not ask again. */
    @Test
    void anEmptiedNodeGetsTheSchemaThatCassandraDoesNotPull() throws IOException {
        writeEverywhere();
        Path options = Path.of(a.dataDir()).getParent().resolveSibling("conf").resolve(a.name() + "/java.args");
        String usual = Files.readString(options);
        try (CqlSession session = store.connect()) {
            Object version = session.execute("SELECT schema_version FROM system.local")
                    .one()
                    .getUuid(0);
            Files.writeString(options, "-Dcassandra.skip_schema_check_for_versions=" + version + "\n" + usual);
            emptyAndStart(a);
            awaitReady(a);
        } finally {
            Files.writeString(options, usual);
        }
        assertEveryRowIsOn(a);
    }

    /** As when a site is retired just then: the node is sent one new keyspace before it has any other, and holds none of it. */
    @Test
    void anEmptiedNodeDoesNotTakeOneNewKeyspaceForTheWholeSchema() throws IOException {
        writeEverywhere();
        Path options = Path.of(a.dataDir()).getParent().resolveSibling("conf").resolve(a.name() + "/java.args");
        String usual = Files.readString(options);
        List<String> peers = cluster.processes(Role.STORAGE).stream()
                .map(ClusterProcess::address)
                .toList();
        String elsewhere = "{'class': 'NetworkTopologyStrategy', '%s': 1}"
                .formatted(cluster.sites().get(1));
        // Without it the catch-up does not get as far as pulling the schema itself.
        kill(c);
        try (CqlSession session = store.connect()) {
            Consumer<String> throughB = cql -> session.execute(
                    SimpleStatement.newInstance(cql).setNode(nodeOf(session, b)).setTimeout(PATIENCE));
            Files.writeString(
                    options, "-Dcassandra.skip_schema_check_for_endpoints=" + String.join(",", peers) + "\n" + usual);
            emptyAndStart(a);
            cluster.awaitReadyFor(Duration.ofSeconds(15), a.name());
            throughB.accept("CREATE KEYSPACE elsewhere WITH replication = " + elsewhere);
            cluster.awaitReadyFor(Duration.ofSeconds(10), a.name());
            assertThat(cluster.isReady(a.name())).as("ready without a pull").isFalse();
            start(c);
            awaitReady(c, a);
            throughB.accept("DROP KEYSPACE elsewhere");
        } finally {
            Files.writeString(options, usual);
        }
        assertEveryRowIsOn(a);
    }

    @Test
    void aNodeWithItsNeighboursFilesKeepsItsOwnPlaceInTheRing() throws IOException {
        writeEverywhere();
        String own = identityOf(b);
        cluster.pause(a.name());
        Path copy = new DataFolderFaults(a).snapshot();
        cluster.resume(a.name());
        kill(b);
        for (String folder : List.of("data", "checksums", "commitlog")) {
            DataFolderFaults.delete(Path.of(b.dataDir(), folder));
            Files.move(copy.resolve(folder), Path.of(b.dataDir(), folder));
        }
        DataFolderFaults.delete(copy);
        start(b);
        awaitReady(b);
        assertThat(identityOf(b)).isEqualTo(own);
        assertEveryRowIsOn(a, b);
    }

    @Test
    void aNodeStartsWithDamagedSystemTablesAndHints() {
        kill(c);
        writeThrough(a);
        settle();
        await(() -> !new DataFolderFaults(a).files("hints/.*hints").isEmpty());
        kill(a);
        DataFolderFaults disk = new DataFolderFaults(a);
        disk.files("data/system(/local|_schema/columns)-.*Data.db").forEach(DamageCases::flipInTheMiddle);
        disk.files("hints/.*hints").forEach(file -> DataFolderFaults.flip(file, 10, 1));
        start(c, a);
        awaitReady(c, a);
        assertEveryRowIsOn(a);
        // A node that has not loaded a table can neither serve it nor give it to another.
        flush(a);
    }

    @Test
    void aNodeRefusesItsNeighboursDisk() {
        cluster.pause(a.name());
        Path copy = new DataFolderFaults(a).snapshot();
        cluster.resume(a.name());
        kill(b);
        Path own = new DataFolderFaults(b).snapshot();
        new DataFolderFaults(b).putBack(copy);
        try {
            start(b);
            assertThatThrownBy(() -> awaitReady(b))
                    .isInstanceOf(ClusterException.class)
                    .hasMessageContaining("is the disk of")
                    .hasMessageContaining(a.address());
        } finally {
            kill(b);
            new DataFolderFaults(b).putBack(own);
        }
    }

    /** The simulation tries every timing. This tries one, and cannot fail by missing it. */
    @Test
    void aDiskThatIsSwappedDuringAPullVouchesForNothing() {
        cluster.pause(c.name());
        Path old = new DataFolderFaults(c).snapshot();
        cluster.resume(c.name());
        kill(b);
        writeThrough(a);
        settle();
        cluster.cut(a.site());
        // Its hints go with its disk, so the one that missed the rows does not get them.
        kill(a);
        start(b);
        awaitReady(b);
        ProcessLogs logs = new ProcessLogs(cluster, List.of(a));
        emptyAndStart(a);
        await(() -> logs.contain("Starting repair command"));
        cluster.pause(b.name());
        kill(c);
        new DataFolderFaults(c).putBack(old);
        start(c);
        cluster.awaitReadyFor(Duration.ofSeconds(10), c.name());
        cluster.resume(b.name());
        // Long enough for the two to have vouched for each other.
        cluster.awaitReadyFor(Duration.ofSeconds(15), a.name());
        if (cluster.isReady(a.name())) {
            assertEveryRowIsOn(a);
        }
        cluster.heal();
        assertEveryRowIsRead();
    }

    /** That node alone keeps the hints. */
    private void writeThrough(ClusterProcess coordinator) {
        String insert = "INSERT INTO decant_hot.rows (storage, shard, hash, key, cell) VALUES (0x" + storage.id()
                + ", 0, ?, ?, ?) USING TIMESTAMP ?";
        try (CqlSession session = store.connect()) {
            for (Row row : rows) {
                Key key = row.key();
                session.execute(SimpleStatement.newInstance(
                                insert, key.hash(), key.text(), ByteBuffer.wrap(row.cell()), row.micros())
                        .setConsistencyLevel(ConsistencyLevel.LOCAL_QUORUM)
                        .setNode(nodeOf(session, coordinator)));
            }
        }
    }

    private void emptyAndStart(ClusterProcess node) {
        kill(node);
        cluster.emptyDisk(node.name());
        start(node);
    }

    private void writeEverywhere() {
        write();
        settle();
        await(() ->
                Stream.of(a, b, c).allMatch(node -> countOn(node, "decant_hot.rows", rowsOfStorage()) == rows.size()));
    }

    private void assertEveryRowIsOn(ClusterProcess... nodes) {
        for (ClusterProcess node : nodes) {
            assertThat(countOn(node, "decant_hot.rows", rowsOfStorage()))
                    .as(node.name())
                    .isEqualTo(rows.size());
        }
    }

    /** It may refuse for a while, but its first answer counts. */
    private long firstCountOn(ClusterProcess node, Storage of) {
        AtomicLong count = new AtomicLong();
        await(() -> {
            try {
                count.set(countOn(node, "decant_hot.rows", "storage = 0x" + of.id() + " AND shard = 0"));
                return true;
            } catch (DriverException refused) {
                return false;
            }
        });
        return count.get();
    }

    private void flush(ClusterProcess node) {
        ask(node, bulk -> {
            bulk.quiesce("decant_hot");
            return null;
        });
    }

    private long filesSetAside(ClusterProcess node) {
        return ask(node, BulkNode::ringStatus).stream()
                .filter(status -> status.name().equals(node.name()))
                .findFirst()
                .orElseThrow()
                .figures()
                .filesSetAside();
    }

    private <T> T ask(ClusterProcess node, Function<BulkNode, T> call) {
        RingConfig.BulkPort port =
                store.config(0).rings().values().iterator().next().bulk();
        try (RpcClient dialer = new RpcClient(new RpcCredentials(port.secret(), Optional.empty()), () -> {})) {
            return call.apply(dialer.dial(BulkNode.class, new RpcAddress(node.address(), port.port())));
        }
    }

    private String identityOf(ClusterProcess node) {
        try (CqlSession session = store.connect()) {
            return session.execute(SimpleStatement.newInstance("SELECT host_id, tokens FROM system.local")
                            .setNode(nodeOf(session, node)))
                    .one()
                    .getFormattedContents();
        }
    }

    private static void zeroFrom(int offset, List<Path> files) throws IOException {
        for (Path file : files) {
            byte[] bytes = Files.readAllBytes(file);
            Arrays.fill(bytes, offset, bytes.length, (byte) 0);
            Files.write(file, bytes, StandardOpenOption.WRITE);
        }
    }

    private static boolean flipInTheMiddle(Path file) {
        return DataFolderFaults.flip(file, file.toFile().length() / 2, 1);
    }

    private static void await(BooleanSupplier condition) {
        assertThat(RetryingCalls.await(PATIENCE, condition)).as("in time").isTrue();
    }
}
