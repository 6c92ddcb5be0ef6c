package dev.decant.sim.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.KeyPage;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Version;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** The checker is shown bad histories, and good ones that look bad. */
class HistoryTest {
    private static final int EAST = 0;
    private static final int WEST = 1;
    private static final int INCARNATION = 1;
    private static final Key KEY = new Key(10, "k");

    private final History history = new History("t", List.of("east", "west"));

    @Test
    void aStaleReadBreaksP2() {
        Row old = acknowledge(EAST, 1);
        acknowledge(EAST, 2);
        expect("P2", () -> read(EAST, old));
    }

    @Test
    void aLostWriteBreaksP2() {
        acknowledge(EAST, 1);
        expect("P2", () -> read(EAST, null));
    }

    @Test
    void aReadThatOverlapsAWriteMayMissIt() {
        Row old = acknowledge(EAST, 1);
        History.Start start = history.start(EAST);
        acknowledge(EAST, 2);
        history.read(start, INCARNATION, KEY, Optional.of(old));
    }

    @Test
    void anotherSiteMayLagUntilARepair() {
        acknowledge(EAST, 1);
        read(WEST, null);
        history.repaired(history.start(EAST), List.of(EAST, WEST));
        expect("P1", () -> read(WEST, null));
    }

    @Test
    void aRepairOwesNothingThatCameAfterItBegan() {
        History.Start repair = history.start(EAST);
        acknowledge(EAST, 1);
        history.repaired(repair, List.of(EAST, WEST));
        read(WEST, null);
    }

    @Test
    void aReadThatGoesBackBreaksP4EvenIfTheWriteWasNeverAnswered() {
        history.put(EAST, KEY, "1");
        read(WEST, row(1));
        expect("P4", () -> read(WEST, null));
    }

    @Test
    void aWriteMustGoAboveWhatItsSiteHasSeen() {
        acknowledge(EAST, 2);
        acknowledge(WEST, 1);
        expect("P2", () -> history.acknowledged(history.delete(EAST, KEY), INCARNATION, version(1)));
    }

    @Test
    void aDeletedDocumentMustNotComeBack() {
        Row old = acknowledge(EAST, 1);
        history.acknowledged(history.delete(EAST, KEY), INCARNATION, version(2));
        read(EAST, null);
        expect("P2", () -> read(EAST, old));
    }

    @Test
    void anUnansweredDeleteExplainsAnAbsenceOnlyIfItIsNewer() {
        Row old = acknowledge(EAST, 1);
        history.markerSent(KEY, version(2));
        read(EAST, null);
        expect("P4", () -> read(EAST, old));
        acknowledge(EAST, 3);
        expect("P2", () -> read(EAST, null));
    }

    @Test
    void aDocumentMustBeOneThatWasPut() {
        expect("P4", () -> read(EAST, row(1)));
        history.refused(history.put(EAST, KEY, "1"));
        expect("P4", () -> read(EAST, row(1)));
    }

    @Test
    void aDocumentKeepsItsVersion() {
        acknowledge(EAST, 1);
        expect("P4", () -> read(WEST, Row.document(KEY, version(2), "1".getBytes(UTF_8))));
    }

    @Test
    void aNewIncarnationStartsEmpty() {
        Row old = acknowledge(EAST, 1);
        history.read(history.start(EAST), INCARNATION + 1, KEY, Optional.empty());
        expect("P4", () -> history.read(history.start(EAST), INCARNATION + 1, KEY, Optional.of(old)));
    }

    @Test
    void onlyADeletionOfItsOwnIncarnationExplainsWhyAServedTableIsGone() {
        history.notFound(history.start(EAST));
        acknowledge(EAST, 1);
        expect("P4", () -> history.notFound(history.start(EAST)));
        history.deletionSent(INCARNATION);
        history.notFound(history.start(EAST));

        history.read(history.start(EAST), INCARNATION + 1, KEY, Optional.empty());
        expect("P4", () -> history.notFound(history.start(EAST)));
        expect("P4", () -> read(EAST, row(1)));
    }

    @Test
    void aScanHasEachKeyThatItCoversOnce() {
        Row row = acknowledge(EAST, 1);
        scan(new KeyPage(List.of(), Key.first(KEY.hash())));
        expect("P2", () -> scan(new KeyPage(List.of(), Key.first(KEY.hash() + 1))));
        expect("scan", () -> scan(new KeyPage(List.of(row, row), Key.first(HashRange.ALL.to()))));
        expect("scan", () -> scan(new KeyPage(List.of(row), Key.first(KEY.hash()))));
        expect("scan", () -> scan(new KeyPage(List.of(), Key.first(0))));
    }

    @Test
    void aReadNeedNotHappenToBeCaught() {
        acknowledge(EAST, 2);
        history.expectAtLeastFloors(EAST, INCARNATION, key -> Optional.of(version(2)), () -> "a server");
        expect(
                "P2",
                () -> history.expectAtLeastFloors(EAST, INCARNATION, key -> Optional.of(version(1)), () -> "a server"));
    }

    private Row acknowledge(int site, int number) {
        history.acknowledged(history.put(site, KEY, "" + number), INCARNATION, version(number));
        return row(number);
    }

    private void read(int site, Row row) {
        history.read(history.start(site), INCARNATION, KEY, Optional.ofNullable(row));
    }

    private void scan(KeyPage page) {
        history.scanned(history.start(EAST), INCARNATION, KeySpan.ALL, page);
    }

    private static Row row(int number) {
        return Row.document(KEY, version(number), ("" + number).getBytes(UTF_8));
    }

    private static Version version(int number) {
        return new Version(number, 0);
    }

    private static void expect(String promise, Runnable step) {
        assertThatThrownBy(step::run).isInstanceOf(Violation.class).hasMessageStartingWith(promise + ": ");
    }
}
