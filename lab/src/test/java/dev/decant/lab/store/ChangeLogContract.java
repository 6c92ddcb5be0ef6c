package dev.decant.lab.store;

import static dev.decant.lab.store.Samples.row;
import static dev.decant.lab.store.Samples.storage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.port.ChangeLog;
import dev.decant.protocol.port.ChangeLog.Change;
import dev.decant.protocol.port.ChangeLog.Excerpt;
import dev.decant.protocol.port.ChangeLog.Mark;
import dev.decant.protocol.port.ChangeLog.Source;
import dev.decant.protocol.port.WorkPriority;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.ShardId;
import dev.decant.protocol.row.Storage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What {@link ChangeLog} promises, of any store. */
abstract class ChangeLogContract {
    private static final int PAGE = 16;

    final Storage storage = storage("hot", 4);
    final List<Row> rows = Samples.rows(60, 10);

    private final Subject subject;

    ChangeLogContract(Subject subject) {
        this.subject = subject;
    }

    @Test
    void everyShardHasThreeReplicasAmongTheNodes() {
        Map<String, List<Integer>> replicas =
                subject.call(0, ports -> ports.changeLog().replicas(storage));

        assertThat(subject.<List<String>>call(0, ports -> ports.changeLog().nodes("hot")))
                .isSorted()
                .containsAll(replicas.keySet());
        assertThat(replicas.values().stream().flatMap(List::stream).sorted())
                .containsExactly(0, 0, 0, 1, 1, 1, 2, 2, 2, 3, 3, 3);
    }

    @Test
    void eachReplicaSaysWhetherItHasRows() {
        assertThat(nodesWithRows()).isZero();

        write(0, storage, rows.subList(0, 1));

        assertThat(nodesWithRows()).isBetween(2L, 3L);
    }

    @Test
    void eachReplicaShowsItsOwnRows() {
        write(0, storage, rows);

        List<Row> shown = new ArrayList<>();
        subject.<Map<String, List<Integer>>>call(0, ports -> ports.changeLog().replicas(storage))
                .forEach((node, shards) -> shards.forEach(shard -> shown.addAll(Samples.all(
                        storage.rangeOf(shard),
                        range -> subject.call(0, ports -> ports.changeLog().rowsOn(node, storage, range, 4))))));

        assertThat(shown).hasSameElementsAs(rows);
        assertThat(rows)
                .allSatisfy(row -> assertThat(Collections.frequency(shown, row)).isBetween(2, 3));
    }

    @Test
    void eachNodeHasADiskIdOfItsOwn() {
        List<Long> ids = diskIds();

        write(0, storage, rows);

        assertThat(diskIds()).isEqualTo(ids).doesNotHaveDuplicates();
    }

    private List<Long> diskIds() {
        return marks(0).keySet().stream()
                .sorted()
                .map(node -> subject.<Long>call(0, ports -> ports.changeLog().diskId("hot", node)))
                .toList();
    }

    private long nodesWithRows() {
        return marks(0).keySet().stream()
                .filter(node ->
                        subject.<Boolean>call(0, ports -> ports.changeLog().hasRows(node, storage)))
                .count();
    }

    @Test
    void anAcknowledgedWriteIsInTheLogsOfAQuorumAndNoOtherStorageIs() {
        Map<String, Mark> marks = marks(0);

        write(0, storage, rows);
        write(0, storage("hot", 4), rows);

        List<Change> changes = changes(0, marks, Optional.of(storage.id()));
        assertThat(changes).isSubsetOf(writes(rows, Source.LOCAL_WRITE));
        assertCoveredByAQuorum(0, marks, rows);
    }

    @Test
    void aReadOfAllStoragesKeepsToItsPlacement() {
        Storage second = storage("hot", 1);
        Storage elsewhere = storage("cold", 1);
        Map<String, Mark> marks = marks(0);

        List.of(storage, second, elsewhere).forEach(each -> write(0, each, rows));

        assertThat(changes(0, marks, Optional.empty()))
                .extracting(change -> change.shard().storage())
                .contains(storage.id(), second.id())
                .doesNotContain(elsewhere.id());
    }

    /** It may lie after them too, since a write that was slow is sent to a second coordinator. */
    @Test
    void whatAQuorumHadAcknowledgedLiesBeforeItsMarks() {
        Map<String, Mark> earlier = marks(0);
        write(0, storage, rows);

        Map<String, Mark> marks = marks(0);

        List<List<Change>> logs = marks.keySet().stream()
                .map(node -> between(node, earlier.get(node), marks.get(node)))
                .toList();
        assertThat(rows)
                .allMatch(row -> logs.stream().filter(log -> covers(log, row)).count() >= 2);
    }

    @Test
    void aWriteOfAnotherSiteIsLoggedAsRemoteOnEveryReplicaThatItReaches() {
        Map<String, Mark> marks = marks(1);

        write(0, storage, rows);
        settle(rows);

        assertCoveredByAQuorum(1, marks, rows);
        assertThat(changes(1, marks, Optional.of(storage.id()))).isSubsetOf(writes(rows, Source.REMOTE_WRITE));
    }

    @Test
    void aLoadIsLoggedAndSoIsTheRepairThatCarriesItsRowsToTheOtherSite() {
        Storage origin = storage("cold", 2);
        write(0, origin, rows);
        Map<String, Mark> here = marks(0);
        Map<String, Mark> there = marks(1);

        load(origin, storage);

        List<Row> loaded = Samples.scan(subject, 0, storage);
        assertThat(loaded).isNotEmpty();
        assertThat(changes(0, here, Optional.of(storage.id()))).anyMatch(change -> change.source() == Source.FILE);
        assertCoveredByAQuorum(0, here, loaded);

        settle(loaded);

        assertCoveredByAQuorum(1, there, loaded);
        subject.whileCut(() -> assertThat(Samples.scan(subject, 1, storage)).containsAll(loaded));
    }

    /** A load reaches no other site by itself. */
    @Test
    void aPushBringsTheOtherSiteWhatItLacksAndKeepsWhatIsLaterThere() {
        Storage origin = storage("cold", 2);
        write(0, origin, List.of(row("older there", 2, 1), row("later there", 2, 1), row("same", 1, 1)));
        write(0, origin, rows);
        write(1, storage, List.of(row("older there", 1, 1), row("later there", 3, 1), row("same", 1, 1)));
        load(origin, storage);
        List<Row> here = Samples.scan(subject, 0, storage);
        Map<String, Mark> there = marks(1);

        assertThat(push(storage, here)).isEmpty();

        assertThat(changes(1, there, Optional.of(storage.id())))
                .filteredOn(change -> rows.stream().anyMatch(row -> covers(List.of(change), row)))
                .isNotEmpty()
                .allMatch(change -> change.source() == Source.REMOTE_WRITE);
        subject.whileCut(() -> assertThat(Samples.scan(subject, 1, storage))
                .containsAll(here.stream()
                        .filter(row -> !row.key().text().equals("later there"))
                        .toList())
                .contains(row("later there", 3, 1)));
    }

    /** The most that one question between sites can be about. */
    @Test
    void aPushOfManyLongKeysInManyShardsSucceedsAtOnce() {
        Storage wide = storage("hot", 65_536);
        List<Row> many = IntStream.range(0, 2_048)
                .mapToObj(n -> row("k".repeat(1_000) + n, 1, n))
                .toList();
        IntStream.range(0, many.size() / 64).forEach(part -> write(0, wide, many.subList(64 * part, 64 * (part + 1))));

        assertThat(push(wide, many)).isEmpty();
    }

    @Test
    void aPushAcrossACutNamesEveryShardAsFailed() {
        write(0, storage, rows);

        subject.whileCut(() -> assertThat(push(storage, rows)).hasSize(storage.shards()));
    }

    @Test
    void aKeyThatIsWrittenAgainIsLoggedAgain() {
        write(0, storage, List.of(row("key", 1, 1)));
        Map<String, Mark> marks = marks(0);

        write(0, storage, List.of(row("key", 2, 1)));

        assertCoveredByAQuorum(0, marks, List.of(row("key", 2, 1)));
    }

    @Test
    void aMarkOfAnotherLogIsUnknown() {
        marks(0).forEach((node, mark) -> assertThat(read(0, node, new Mark(mark.log() + 1, mark.position())))
                .isEmpty());
    }

    Map<String, Mark> marks(int site) {
        Map<String, Mark> marks = new TreeMap<>();
        for (String node :
                subject.<List<String>>call(site, ports -> ports.changeLog().nodes("hot"))) {
            marks.put(node, subject.call(site, ports -> ports.changeLog().mark("hot", node)));
        }
        return marks;
    }

    /** All of one node's changes to the storage, or empty for "unknown". */
    Optional<List<Change>> read(int site, String node, Mark from) {
        return read(site, node, from, Optional.of(storage.id()));
    }

    private Optional<List<Change>> read(int site, String node, Mark from, Optional<String> only) {
        List<Change> changes = new ArrayList<>();
        for (Mark next = from; ; ) {
            Mark mark = next;
            Optional<Excerpt> page =
                    subject.call(site, ports -> ports.changeLog().read("hot", node, only, mark, PAGE));
            if (page.isEmpty()) {
                return Optional.empty();
            }
            assertThat(page.get().changes()).hasSizeLessThanOrEqualTo(PAGE);
            changes.addAll(page.get().changes());
            if (page.get().atEnd()) {
                return Optional.of(changes);
            }
            next = page.get().next();
            assertThat(next.position()).isGreaterThan(mark.position());
        }
    }

    /** One change at a time, so as to take none that lies beyond the second mark. */
    private List<Change> between(String node, Mark from, Mark to) {
        List<Change> changes = new ArrayList<>();
        for (Mark next = from; next.position() < to.position(); ) {
            Mark mark = next;
            Excerpt page = subject.call(
                            0, ports -> ports.changeLog().read("hot", node, Optional.of(storage.id()), mark, 1))
                    .orElseThrow();
            next = page.next();
            if (next.position() <= to.position()) {
                changes.addAll(page.changes());
            }
        }
        return changes;
    }

    private List<Change> changes(int site, Map<String, Mark> marks, Optional<String> only) {
        return marks.keySet().stream()
                .flatMap(node -> read(site, node, marks.get(node), only).orElseThrow().stream())
                .toList();
    }

    void assertCoveredByAQuorum(int site, Map<String, Mark> marks, List<Row> expected) {
        assertThat(logsWith(site, marks, expected)).allMatch(count -> count >= 2);
    }

    /** For each row, how many logs cover it. */
    private List<Long> logsWith(int site, Map<String, Mark> marks, List<Row> expected) {
        List<List<Change>> logs = marks.keySet().stream()
                .map(node -> read(site, node, marks.get(node)).orElseThrow())
                .toList();
        return expected.stream()
                .map(row -> logs.stream().filter(log -> covers(log, row)).count())
                .toList();
    }

    boolean covers(List<Change> changes, Row row) {
        long hash = row.key().hash();
        return changes.stream()
                .anyMatch(change -> change.shard().equals(ShardId.of(storage, hash))
                        && change.range().contains(hash));
    }

    private List<Change> writes(List<Row> written, Source source) {
        return written.stream()
                .map(row -> row.key().hash())
                .map(hash -> new Change(ShardId.of(storage, hash), new HashRange(hash, hash + 1), source))
                .toList();
    }

    void write(int site, Storage into, List<Row> written) {
        subject.call(site, ports -> ports.rows().write(into, written));
    }

    void load(Storage from, Storage to) {
        for (HashRange rest = HashRange.ALL; !rest.isEmpty(); ) {
            HashRange range = rest;
            rest = range.startingAt(subject.call(0, ports -> ports.bulk().load(from, to, range, 1 << 20))
                    .end());
        }
    }

    private void settle(List<Row> wanted) {
        assertThat(push(storage, wanted)).isEmpty();
    }

    Map<ShardId, String> push(Storage of, List<Row> wanted) {
        Map<ShardId, List<Long>> hashes = wanted.stream()
                .map(row -> row.key().hash())
                .collect(Collectors.groupingBy(hash -> ShardId.of(of, hash)));
        return subject.call(0, ports -> ports.changeLog().push("hot", hashes, WorkPriority.REPAIR));
    }
}
