package dev.decant.lab.store;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.cluster.ClusterProcess;
import dev.decant.cluster.LocalCluster;
import dev.decant.cluster.layout.ProcessFiles;
import dev.decant.lab.faults.DataFolderFaults;
import dev.decant.lab.load.RetryingCalls;
import dev.decant.protocol.port.BackgroundPolicy;
import dev.decant.protocol.port.ChangeLog.Change;
import dev.decant.protocol.port.ChangeLog.Mark;
import dev.decant.protocol.port.ChangeLog.Source;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.row.Version;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The contract on real nodes, and what restarts and lost disks may not do to it. */
@Timeout(600)
abstract class ChangeLogCases extends ChangeLogContract {
    private static final int DOCUMENT_BYTES = 10_000;
    private static final String FAR_FUTURE = "CommitLog-8-9";

    private final RealStore store;
    private final LocalCluster cluster;
    private final ClusterProcess a;
    private final ClusterProcess b;
    private final ClusterProcess c;

    ChangeLogCases(RealStore store) {
        super(store);
        this.store = store;
        this.cluster = store.cluster;
        this.a = store.nodes(0).get(0);
        this.b = store.nodes(0).get(1);
        this.c = store.nodes(0).get(2);
    }

    @AfterEach
    void awaitTheSite() {
        start(Stream.of(a, b, c).filter(node -> !cluster.isRunning(node.name())).toArray(ClusterProcess[]::new));
    }

    @Test
    void aKillKeepsTheLogAndTheWritesThatItHadOnlyInMemory() {
        Storage origin = Samples.storage("hot", 1);
        write(0, origin, List.of(Samples.row("loaded before the marks", 1, 1)));
        load(origin, storage);
        Map<String, Mark> marks = marks(0);
        write(0, storage, rows);

        String dead = name(a);
        Stream.of(a, b, c).forEach(node -> cluster.kill(node.name()));
        assertThatThrownBy(() -> read(0, dead, marks.get(dead))).hasCauseInstanceOf(Unavailable.class);
        start(a, b, c);

        assertCoveredByAQuorum(0, marks, rows);
        assertThat(changesOf(a, marks)).noneMatch(change -> change.source() == Source.FILE);
    }

    /** No witness can tell this disk from a copy that ran on unseen, so nothing but the reboot may end the log. */
    @Test
    void aCleanStopKeepsTheLogButNotAcrossAReboot() throws IOException {
        Map<String, Mark> marks = marks(0);
        // Now a quorum must include it.
        cluster.kill(b.name());
        store.callUntilAnswered(0, ports -> ports.rows().write(storage, rows));
        stop(a);
        start(a, b);
        List<Change> changes = changesOf(a, marks);
        assertThat(rows).allMatch(row -> covers(changes, row));

        stop(a);
        store.reboot(a);
        start(a);

        assertThat(read(0, name(a), marks.get(name(a)))).isEmpty();
    }

    /** A disk from a clean stop, put back over a reboot, is the one that looks most like a good one. */
    @Test
    void aCleanStopKeepsTheLogButNotForACopyThatIsPutBack() throws IOException {
        Map<String, Mark> marks = marks(0);
        stop(a);
        Path old = new DataFolderFaults(a).snapshot();
        start(a);
        write(0, storage, rows);
        assertThat(read(0, name(a), marks.get(name(a)))).isPresent();

        cluster.kill(a.name());
        new DataFolderFaults(a).putBack(old);
        store.reboot(a);
        // Or this would show the old disk by itself.
        Files.deleteIfExists(store.runDir(a).resolve("commitlog"));
        start(a);

        assertThat(read(0, name(a), marks.get(name(a)))).isEmpty();
    }

    /** The commit log numbers its segments by the clock, or after the last one in its folder if that is later. */
    @Test
    void aCommitLogWhosePositionsGoBackLosesNoChange() throws IOException {
        Path commitLog = Path.of(a.dataDir(), "commitlog");
        stop(a);
        Files.createFile(commitLog.resolve(FAR_FUTURE + "0000000000000.log"));
        store.reboot(a);
        start(a);
        assertThat(commitLog).isDirectoryContaining("glob:**/" + FAR_FUTURE + "000000000000[1-9].log");
        write(0, storage, Samples.rows(rows.size(), 1));

        stop(a);
        DataFolderFaults.list(commitLog).forEach(DataFolderFaults::delete);
        store.reboot(a);
        start(a);
        Map<String, Mark> marks = marks(0);
        // Now a quorum must include it.
        cluster.kill(b.name());
        store.callUntilAnswered(0, ports -> ports.rows().write(storage, rows));
        // The marks must outlive a replay, beside SSTables whose positions are far ahead.
        cluster.kill(a.name());
        start(a, b);

        List<Change> changes = changesOf(a, marks);
        assertThat(rows).allMatch(row -> covers(changes, row));
    }

    @Test
    void aLossOfPowerOrAnOldDiskMakesAMarkUnknown() throws IOException {
        stop(a);
        Path old = new DataFolderFaults(a).snapshot();
        start(a);
        Map<String, Mark> marks = marks(0);
        write(0, storage, rows);

        cluster.kill(a.name());
        cluster.kill(b.name());
        new DataFolderFaults(a).putBack(old);
        store.reboot(a);
        store.reboot(b);
        start(a, b);
        write(0, storage, Samples.rows(1_000, 11));

        assertThat(read(0, name(a), marks.get(name(a)))).isEmpty();
        assertThat(read(0, name(b), marks.get(name(b)))).isEmpty();
        assertThat(read(0, name(b), Mark.BEGINNING)).isEmpty();
        assertThat(read(0, name(c), marks.get(name(c)))).isPresent();
    }

    @Test
    void aLogThatOverflowsForgetsItsOldestMarks() throws IOException {
        Path settings = cluster.dir().resolve("conf").resolve(c.name()).resolve("node.properties");
        Files.writeString(settings, "\nchange.log.mib=1\n", APPEND);
        stop(c);
        start(c);
        Map<String, Mark> old = marks(0);

        Storage busy = Samples.storage("hot", 1);
        for (int round = 1; round <= 30; round++) {
            write(0, busy, Samples.rows(1_000, round));
        }
        Map<String, Mark> recent = marks(0);
        write(0, storage, rows);

        assertThat(read(0, name(c), old.get(name(c)))).isEmpty();
        assertCoveredByAQuorum(0, recent, rows);
    }

    @Test
    void aPushSendsOnlyTheDocumentThatTheOtherSiteLacks() {
        Random random = new Random(1);
        List<Row> documents = IntStream.range(0, 100)
                .mapToObj(n -> {
                    byte[] document = new byte[DOCUMENT_BYTES];
                    random.nextBytes(document);
                    return Row.document(Key.of("key-" + n), new Version(1, n), document);
                })
                .toList();
        Storage target = Samples.storage("hot", 1);
        write(0, target, documents);
        assertThat(push(target, documents)).isEmpty();

        // The least of several, since the first write may still be on its way to a third replica.
        LongStream sent = LongStream.range(0, 5).map(again -> {
            Storage origin = Samples.storage("hot", 1);
            Row later = Row.document(documents.get(0).key(), new Version(2 + again, 0), new byte[1]);
            write(0, origin, List.of(later));
            load(origin, target);
            long before = cluster.crossSiteBytes();
            assertThat(push(target, documents)).isEmpty();
            return cluster.crossSiteBytes() - before;
        });

        assertThat(sent.min().orElseThrow()).isLessThan(documents.size() * DOCUMENT_BYTES / 10);
    }

    /**
     * The nodes set the pace, from a push's first row on: with 1% of their cores, 200 rows a second for each. Only a least
     * time is demanded, so a slow machine cannot fail it.
     */
    @Test
    void theRepairAfterACutBeginsWithNoBurst() throws IOException {
        List<Row> stranded = Samples.rows(2_048, 10);
        Storage origin = Samples.storage("hot", 1);
        Storage target = Samples.storage("hot", 1);
        IntStream.range(0, 8).forEach(part -> write(0, origin, stranded.subList(256 * part, 256 * part + 256)));
        // A load reaches no other site, like the writes of a cut.
        load(origin, target);
        double mostRowsASecond = 200.0 * coresOf(a);

        setShare(1, 1);
        try {
            // A node takes up a new share at its next sample, and a rest must earn it no credit.
            RetryingCalls.sleep(Duration.ofSeconds(5));
            long began = System.nanoTime();
            assertThat(push(target, stranded)).isEmpty();
            double seconds = (System.nanoTime() - began) / 1e9;

            // Each write of 64 rows is paid for after it has left.
            assertThat((stranded.size() - 2 * 64) / seconds).isLessThanOrEqualTo(mostRowsASecond);
        } finally {
            setShare(2, 0);
        }
    }

    private void setShare(long stamp, int percent) {
        assertThat(RetryingCalls.await(
                        Duration.ofMinutes(1),
                        () -> store.callUntilAnswered(
                                                0,
                                                ports ->
                                                        ports.bulk().follow(new BackgroundPolicy(stamp, percent, 0, 0)))
                                        .size()
                                == 3))
                .isTrue();
    }

    private int coresOf(ClusterProcess node) throws IOException {
        Path options = cluster.dir().resolve("conf").resolve(node.name()).resolve(ProcessFiles.ARGUMENTS);
        return Pattern.compile("ActiveProcessorCount=(\\d+)")
                .matcher(Files.readString(options))
                .results()
                .mapToInt(found -> Integer.parseInt(found.group(1)))
                .findFirst()
                .orElseThrow();
    }

    /** No mover runs here, and this ring keeps its hints in a cut, as it holds the catalog. */
    @Test
    void hintsBringEveryReplicaOfTheOtherSiteWhatItMissedAndAreThenDeleted() {
        Map<String, Mark> there = marks(1);
        Supplier<Boolean> hasHints = () -> Stream.of(a, b, c)
                .anyMatch(node ->
                        !new DataFolderFaults(node).files("hints/.*hints").isEmpty());

        store.whileCut(() -> {
            // Until the nodes take the other site for down, and no longer send it anything.
            RetryingCalls.sleep(Duration.ofSeconds(20));
            write(0, storage, rows);
            assertThat(RetryingCalls.await(Duration.ofMinutes(1), hasHints::get))
                    .isTrue();
        });

        // Files alone do not tell: an earlier test's may come and go before these hints have reached a file.
        Supplier<Boolean> haveArrived = () -> there.entrySet().stream()
                .map(node -> read(1, node.getKey(), node.getValue()).orElseThrow())
                .allMatch(changes -> rows.stream().allMatch(row -> covers(changes, row)));
        assertThat(RetryingCalls.await(Duration.ofMinutes(3), () -> haveArrived.get() && !hasHints.get()))
                .isTrue();
        there.forEach((node, mark) -> {
            List<Change> changes = read(1, node, mark).orElseThrow();
            assertThat(rows).allMatch(row -> covers(changes, row));
            assertThat(changes).allMatch(change -> change.source() == Source.REMOTE_WRITE);
        });
    }

    /** Whichever replica pushes first, and whichever two are asked. */
    @Test
    void aPushCarriesTheRowsThatOneReplicaLacks() throws IOException {
        Storage origin = Samples.storage("hot", 1);
        write(0, origin, rows);
        stop(a);
        // A load leaves no hints, and its writer forgets it when killed.
        load(origin, storage);
        cluster.kill(b.name());
        cluster.kill(c.name());
        start(a, b, c);

        rows.forEach(row -> assertThat(RetryingCalls.await(
                        Duration.ofMinutes(1), () -> push(storage, List.of(row)).isEmpty()))
                .isTrue());

        store.whileCut(() -> assertThat(Samples.scan(store, 1, storage)).containsExactlyInAnyOrderElementsOf(rows));
    }

    private List<Change> changesOf(ClusterProcess node, Map<String, Mark> marks) {
        return read(0, name(node), marks.get(name(node))).orElseThrow();
    }

    private String name(ClusterProcess node) {
        return store
                .<List<String>>callUntilAnswered(0, ports -> ports.changeLog().nodes("hot"))
                .stream()
                .filter(name -> name.startsWith(node.address() + ":"))
                .findAny()
                .orElseThrow();
    }

    /** Whoever stops a node may not wait that out. */
    private void stop(ClusterProcess node) throws IOException {
        cluster.terminate(node.name());
        assertThat(Files.readAllLines(cluster.log(node.name())))
                .noneMatch(line -> line.contains("timed out shutting down"));
    }

    private void start(ClusterProcess... nodes) {
        List.of(nodes).forEach(node -> cluster.start(node.name()));
        List.of(nodes).forEach(node -> cluster.awaitReady(node.name()));
        store.awaitSettling();
    }
}
