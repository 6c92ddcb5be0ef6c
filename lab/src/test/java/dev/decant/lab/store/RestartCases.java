package dev.decant.lab.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.metadata.Node;
import dev.decant.cassandra.Schema;
import dev.decant.cluster.LocalCluster;
import dev.decant.cluster.Member;
import dev.decant.core.port.Line;
import dev.decant.core.port.Sheet;
import dev.decant.core.port.Unavailable;
import dev.decant.core.row.Row;
import dev.decant.core.row.Span;
import dev.decant.core.row.Storage;
import dev.decant.lab.faults.Disk;
import dev.decant.lab.load.Persist;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The three replicas of one site die and return, with their disks as a careless operator might leave them. */
@Timeout(600)
abstract class RestartCases {
    private static final Duration UNTIL_WITNESSED = Duration.ofSeconds(3);

    private final RealStore store;
    private final LocalCluster cluster;
    private final Member a;
    private final Member b;
    private final Member c;

    private final Storage storage = Samples.storage("hot", 1);
    private final List<Row> rows = Samples.rows(100, 1);
    private final Sheet sheet = Sheet.ofSite(storage.id());

    RestartCases(RealStore store) {
        this.store = store;
        this.cluster = store.cluster;
        this.a = store.nodes(0).get(0);
        this.b = store.nodes(0).get(1);
        this.c = store.nodes(0).get(2);
    }

    @AfterEach
    void awaitTheSite() {
        cluster.heal();
        // A case that failed halfway must not take the next ones with it.
        start(Stream.of(a, b, c).filter(node -> !cluster.isRunning(node.name())).toArray(Member[]::new));
        awaitReady(a, b, c);
        store.awaitSettling();
    }

    @Test
    void anEmptiedNodeBesideAStaleOneAnswersNothingUntilItHasHeardFromTheThird() {
        kill(c);
        write();
        kill(a, b);
        cluster.emptyDisk(a.name());

        // The intact one needs nobody's leave to return. A write that succeeds shows that both are up, and a quorum.
        start(a, c);
        awaitReady(c);
        store.callUntilAnswered(0, ports -> ports.rows().write(Samples.storage("hot", 1), rows));
        assertThatThrownBy(() -> store.call(
                        0, ports -> ports.rows().read(storage, rows.get(0).key())))
                .hasCauseInstanceOf(Unavailable.class);

        start(b);
        awaitReady(a);
        assertThat(countOn(a, "decant_hot.rows", rowsOfStorage())).isEqualTo(rows.size());
        assertThat(countOn(a, Schema.catalogOf(a.site()) + ".lines", "shelf = '" + sheet.shelf() + "'"))
                .isOne();
    }

    @Test
    void whenBothHoldersOfAWriteLoseItTheyGetItFromTheOtherSite(@TempDir Path copies) throws Exception {
        Path old = copies.resolve("old");
        // Taken from the running node. A file that vanishes meanwhile is an error to cp, and part of the test.
        new ProcessBuilder("cp", "-a", a.dataDir(), old.toString()).start().waitFor();
        kill(c);
        write();
        settle();
        kill(a, b);
        cluster.emptyDisk(a.name());
        cluster.emptyDisk(b.name());
        Files.move(old, Path.of(a.dataDir()));

        start(a, b, c);
        assertEveryRowIsRead();
        awaitReady(a, b, c);
        // The one that caught up last may have pulled from the first instead. Either way both have it all.
        assertThat(countOn(a, "decant_hot.rows", rowsOfStorage())).isEqualTo(rows.size());
        assertThat(countOn(b, "decant_hot.rows", rowsOfStorage())).isEqualTo(rows.size());
    }

    @Test
    void aSiteThatLosesPowerWhileCutOffComesBackByItself() throws IOException {
        write();
        cluster.cut(a.site());
        kill(a, b, c);
        store.reboot(a, b, c);

        start(a, b, c);
        assertEveryRowIsRead();
        awaitReady(a, b, c);
    }

    @Test
    void twoOldDisksAfterARebootAreFoundOutByTheOtherSite() throws IOException {
        // The third has seen nothing that the old disks have not.
        kill(c);
        List<Path> old = snapshots(a, b);
        writeAndPutBack(old);

        start(a, b, c);
        assertEveryRowIsRead();
    }

    @Test
    void twoOldDisksAfterARebootAreFoundOutByTheirNeighbourInACut() throws IOException {
        List<Path> old = snapshots(a, b);
        Persist.sleep(UNTIL_WITNESSED);
        kill(c);
        writeAndPutBack(old);
        cluster.cut(a.site());
        store.reboot(c);

        start(a, b, c);
        awaitReady(c);
        // Long enough for the two to have caught up from their own site, had they been content with that.
        cluster.awaitReadyFor(Duration.ofSeconds(5), a.name());
        assertThatThrownBy(() -> store.call(
                        0, ports -> ports.rows().read(storage, rows.get(0).key())))
                .hasCauseInstanceOf(Unavailable.class);
        cluster.heal();
        assertEveryRowIsRead();
    }

    private List<Path> snapshots(Member... nodes) {
        return Stream.of(nodes)
                .map(node -> {
                    cluster.pause(node.name());
                    Path snapshot = new Disk(node).snapshot();
                    cluster.resume(node.name());
                    return snapshot;
                })
                .toList();
    }

    /** Leaves the rows in the other site alone, with no hint that could bring them back. */
    private void writeAndPutBack(List<Path> old) throws IOException {
        write();
        settle();
        Persist.sleep(UNTIL_WITNESSED);
        kill(a, b);
        new Disk(a).putBack(old.get(0));
        new Disk(b).putBack(old.get(1));
        store.reboot(a, b);
    }

    private void settle() {
        Samples.all(
                Span.ALL,
                span -> store.callUntilAnswered(0, ports -> ports.rows().settle(storage, span, 500)));
    }

    private void write() {
        store.callUntilAnswered(0, ports -> ports.rows().write(storage, rows));
        store.callUntilAnswered(0, ports -> ports.ledger().write(sheet, List.of(new Line("a", 1, new byte[1]))));
    }

    /** From the very first answer on. */
    private void assertEveryRowIsRead() {
        for (Row row : rows) {
            Optional<Row> found =
                    store.callUntilAnswered(0, ports -> ports.rows().read(storage, row.key()));
            assertThat(found).contains(row);
        }
    }

    private String rowsOfStorage() {
        return "storage = 0x" + storage.id() + " AND shard = 0";
    }

    /** What that one node holds: at this level, a node reads itself alone. */
    private long countOn(Member member, String table, String where) {
        try (CqlSession session = store.connect()) {
            Node node = session.getMetadata().getNodes().values().stream()
                    .filter(each -> each.getEndPoint().toString().endsWith(member.cql()))
                    .findAny()
                    .orElseThrow();
            return session.execute(SimpleStatement.newInstance("SELECT count(*) FROM " + table + " WHERE " + where)
                            .setNode(node)
                            .setConsistencyLevel(ConsistencyLevel.LOCAL_ONE))
                    .one()
                    .getLong(0);
        }
    }

    private void kill(Member... nodes) {
        List.of(nodes).forEach(node -> cluster.kill(node.name()));
    }

    private void start(Member... nodes) {
        List.of(nodes).forEach(node -> cluster.start(node.name()));
    }

    private void awaitReady(Member... nodes) {
        List.of(nodes).forEach(node -> cluster.awaitReady(node.name()));
    }
}
