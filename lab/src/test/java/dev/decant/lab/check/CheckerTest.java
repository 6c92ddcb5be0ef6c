package dev.decant.lab.check;

import static dev.decant.lab.history.Outcome.ABSENT;
import static dev.decant.lab.history.Outcome.DONE;
import static dev.decant.lab.history.Outcome.REFUSED;
import static dev.decant.lab.history.Outcome.SHED;
import static dev.decant.lab.history.Outcome.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.lab.history.History;
import dev.decant.lab.history.HistoryEntry;
import dev.decant.lab.history.HistoryEntry.Access;
import dev.decant.lab.history.HistoryEntry.Order;
import dev.decant.lab.history.HistoryEntry.Settled;
import dev.decant.lab.history.HistoryEntry.Sighting;
import dev.decant.lab.history.HistoryHeader;
import dev.decant.lab.history.Outcome;
import dev.decant.lab.history.Recorder;
import dev.decant.lab.history.Table;
import dev.decant.lab.history.Verb;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each rule has a history that breaks it, beside the nearest one that does not. An operation at t lasts until t + 1. */
class CheckerTest {

    private static final int EAST = 0;
    private static final int WEST = 1;
    private static final int KEY = Table.deletableNear(0);
    private static final HistoryHeader HEADER =
            new HistoryHeader(List.of("east", "west"), List.of(new Table("t", "hot", 1, 10)), false);

    @Test
    void aWriteMayReachAnotherSiteLateButMustBeThereOnceSettled() {
        assertThat(broken(put(EAST, 0, "a"), miss(WEST, 10), new Settled(20, 21), get(WEST, 30, "a")))
                .isEmpty();
        assertThat(broken(put(EAST, 0, "a"), new Settled(20, 21), miss(WEST, 30)))
                .containsExactly(ViolationKind.LOST_WRITE);
        assertThat(broken(put(WEST, 0, "a"), put(EAST, 0, "b"), new Settled(20, 21), get(WEST, 30, "a")))
                .containsExactly(ViolationKind.LOST_WRITE);
    }

    @Test
    void a404BreaksOnlyTheRuleWhoseFloorNoDeleteReaches() {
        assertThat(broken(delete(WEST, 0, "a"), put(EAST, 10, "b"), new Settled(20, 21), miss(WEST, 30)))
                .containsExactly(ViolationKind.LOST_WRITE);
    }

    @Test
    void anAuditDoesNotTakeAPutThatIsOnItsWayForOneThatAnUnansweredDeleteTook() {
        Access unanswered = access(Verb.DELETE, WEST, 0, UNKNOWN, "");
        Settled claim = new Settled(20, 20);
        Checker checker = new Checker(true, 0);

        History apart = history(unanswered, put(WEST, 10, "a"), miss(EAST, 21), get(WEST, 21, "a"));
        History deleted = history(unanswered, put(WEST, 10, "a"), miss(EAST, 21), miss(WEST, 21));
        History arrived = apart.with(get(EAST, 31, "a")).with(get(WEST, 31, "a"));

        assertThat(SettlingClaim.isRefuted(claim, apart, checker)).isTrue();
        assertThat(SettlingClaim.isRefuted(claim, deleted, checker)).isFalse();
        assertThat(SettlingClaim.isRefuted(new Settled(20, 30), arrived, checker))
                .isFalse();
        assertThat(SettlingClaim.hidesDifference(claim, apart, checker)).isTrue();
        assertThat(SettlingClaim.hidesDifference(claim, deleted, checker)).isFalse();
        assertThat(checker.check(arrived.with(claim)).broken()).containsOnlyKeys(ViolationKind.READ_WENT_BACK);
    }

    @Test
    void aRepairCoversOnlyWhatCameBeforeItAndOnlyOnceItIsDone() {
        assertThat(broken(new Settled(0, 20), put(EAST, 10, "a"), miss(WEST, 30)))
                .isEmpty();
        assertThat(broken(put(EAST, 0, "a"), new Settled(5, 20), miss(WEST, 10)))
                .isEmpty();
    }

    @Test
    void aReadSeesWhatItsSiteAcknowledged() {
        assertThat(broken(put(EAST, 0, "a"), put(EAST, 10, "b"), get(EAST, 11, "a")))
                .isEmpty();
        assertThat(broken(put(EAST, 0, "a"), put(EAST, 10, "b"), get(EAST, 12, "a")))
                .containsExactly(ViolationKind.STALE_READ);
        assertThat(broken(put(EAST, 0, "a"), miss(EAST, 10))).containsExactly(ViolationKind.STALE_READ);
    }

    @Test
    void aDeletedDocumentStaysDeleted() {
        assertThat(broken(put(EAST, 0, "a"), delete(EAST, 10, "b"), get(EAST, 20, "a")))
                .containsExactly(ViolationKind.STALE_READ);
        assertThat(broken(
                        put(WEST, 0, "a"),
                        delete(WEST, 10, "b"),
                        get(EAST, 15, "a"),
                        miss(EAST, 20),
                        get(EAST, 30, "a")))
                .containsExactly(ViolationKind.READ_WENT_BACK);
    }

    @Test
    void onlyADeleteThatIsHighEnoughAndHasBegunExplainsA404() {
        assertThat(broken(put(EAST, 0, "b"), delete(WEST, 10, "c"), miss(EAST, 20)))
                .isEmpty();
        assertThat(broken(put(EAST, 0, "b"), delete(WEST, 10, "a"), miss(EAST, 20)))
                .containsExactly(ViolationKind.STALE_READ);
        assertThat(broken(put(EAST, 0, "b"), miss(EAST, 20), delete(WEST, 30, "c")))
                .containsExactly(ViolationKind.STALE_READ);
        assertThat(broken(put(EAST, 0, "b"), access(Verb.DELETE, EAST, 10, SHED, ""), miss(EAST, 20)))
                .containsExactly(ViolationKind.STALE_READ);
    }

    @Test
    void readsNeverGoBackWhereverTheWriteCameFrom() {
        assertThat(broken(put(WEST, 0, "a"), put(WEST, 5, "b"), get(EAST, 10, "b"), get(EAST, 20, "a")))
                .containsExactly(ViolationKind.READ_WENT_BACK);
        assertThat(broken(put(WEST, 0, "a"), get(EAST, 10, "a"), miss(EAST, 20)))
                .containsExactly(ViolationKind.READ_WENT_BACK);
    }

    @Test
    void anUnansweredWriteMayLandAtAnyTimeButThenStays() {
        Access lost = new Access(Verb.PUT, EAST, 0, KEY, 5, 5, 6, UNKNOWN, write("b"), "");
        assertThat(broken(put(EAST, 0, "a"), lost, get(EAST, 10, "a"), get(EAST, 1000, "b")))
                .isEmpty();
        assertThat(broken(put(EAST, 0, "a"), lost, get(EAST, 10, "b"), get(EAST, 20, "a")))
                .containsExactly(ViolationKind.READ_WENT_BACK);

        Access delete = access(Verb.DELETE, EAST, 5, UNKNOWN, "");
        assertThat(broken(put(EAST, 0, "a"), delete, get(EAST, 10, "a"), miss(EAST, 20), put(EAST, 30, "b")))
                .isEmpty();
        assertThat(broken(put(EAST, 0, "a"), delete, miss(EAST, 20), get(EAST, 30, "a")))
                .containsExactly(ViolationKind.READ_WENT_BACK);
    }

    @Test
    void anUnansweredDeleteTakesADocumentOnlyOnce() {
        History twice = history(
                put(EAST, 0, "a"),
                access(Verb.DELETE, EAST, 5, UNKNOWN, ""),
                miss(EAST, 10),
                put(EAST, 20, "c"),
                miss(EAST, 30));
        Checker checker = new Checker(true, 0);

        assertThat(checker.check(twice).broken()).containsOnlyKeys(ViolationKind.STALE_READ);
        assertThat(checker.check(twice.with(access(Verb.DELETE, WEST, 5, UNKNOWN, "")))
                        .broken())
                .isEmpty();
        assertThat(checker.check(twice.with(delete(WEST, 5, "b"))).broken()).isEmpty();
        assertThat(checker.check(twice.with(delete(WEST, 25, "d"))).broken()).isEmpty();
    }

    @Test
    void aWriteGoesAboveWhatItsSiteKnew() {
        assertThat(broken(put(WEST, 0, "b"), put(EAST, 20, "a"))).isEmpty();
        assertThat(broken(put(EAST, 0, "b"), put(EAST, 20, "a"))).containsExactly(ViolationKind.LOW_VERSION);
        assertThat(broken(put(WEST, 0, "b"), get(EAST, 10, "b"), delete(EAST, 20, "a")))
                .containsExactly(ViolationKind.LOW_VERSION);
    }

    @Test
    void aWriteKeepsItsVersionAndSharesItWithNone() {
        Access restamped = new Access(Verb.GET, EAST, 0, KEY, 10, 10, 11, DONE, write("a"), "z");
        assertThat(broken(put(EAST, 0, "a"), restamped)).containsExactly(ViolationKind.CHANGED_VERSION);
        assertThat(broken(put(EAST, 0, "a"), delete(WEST, 0, "a"))).containsExactly(ViolationKind.CHANGED_VERSION);
    }

    @Test
    void aReadReturnsOnlyWhatWasSentBefore() {
        assertThat(broken(get(EAST, 0, "a"))).containsExactly(ViolationKind.PHANTOM);
        assertThat(broken(get(WEST, 0, "a"), put(EAST, 10, "a"))).containsExactly(ViolationKind.PHANTOM);
    }

    @Test
    void aRefusalChangesNothing() {
        Access refused = new Access(Verb.PUT, EAST, 0, KEY, 0, 0, 1, SHED, write("a"), "");
        assertThat(broken(refused, get(EAST, 10, "a"))).containsExactly(ViolationKind.REFUSED_WRITE_LANDED);
        assertThat(broken(access(Verb.BAD_PUT, EAST, 0, DONE, "a")))
                .containsExactly(ViolationKind.REFUSED_WRITE_LANDED);
        assertThat(broken(access(Verb.BAD_PUT, EAST, 0, REFUSED, ""))).isEmpty();
    }

    @Test
    void wrongBytesAndAVanishedTableAreViolations() {
        assertThat(broken(access(Verb.GET, EAST, 0, Outcome.GARBLED, ""))).containsExactly(ViolationKind.GARBLED);
        assertThat(broken(access(Verb.GET, EAST, 0, Outcome.NO_TABLE, "")))
                .containsExactly(ViolationKind.TABLE_VANISHED);
    }

    @Test
    void aScanShowsAKeyExactlyOnceAndFresh() {
        Access row = access(Verb.SCAN, EAST, 10, DONE, "a");
        assertThat(broken(put(EAST, 0, "a"), row)).isEmpty();
        assertThat(broken(put(EAST, 0, "a"), row, row)).containsExactly(ViolationKind.SCANNED_TWICE);
        assertThat(broken(put(EAST, 0, "a"), access(Verb.SCAN, EAST, 10, ABSENT, "")))
                .containsExactly(ViolationKind.STALE_READ);
        assertThat(broken(put(EAST, 0, "a"), put(EAST, 5, "b"), row)).containsExactly(ViolationKind.STALE_READ);
    }

    @Test
    void aBatchAppliesInOrder() {
        assertThat(broken(miss(EAST, 0), put(EAST, 0, "a"), put(EAST, 0, "b"), get(EAST, 0, "b")))
                .isEmpty();
        assertThat(broken(put(EAST, 0, "b"), put(EAST, 0, "a"))).containsExactly(ViolationKind.BATCH_ORDER);
        assertThat(broken(put(EAST, 0, "a"), miss(EAST, 0))).containsExactly(ViolationKind.BATCH_ORDER);
    }

    @Test
    void aPrimaryChangesOnlyByAMove() {
        assertThat(broken(at("x", "purged", 1), new Order(0, 0), at("y", "purged", 1)))
                .isEmpty();
        assertThat(broken(at("x", "purged", 1), at("y", "purged", 1))).containsExactly(ViolationKind.SPLIT_PRIMARY);
    }

    @Test
    void movesFinishAndLeaveOneCopy() {
        assertThat(broken(at("x", "copied", 1))).containsExactly(ViolationKind.UNFINISHED_MOVE);
        assertThat(broken(at("x", "purged", 2))).containsExactly(ViolationKind.UNFINISHED_MOVE);
        assertThat(broken(new Sighting(0, "s", 0, "x", "purged", "y", 1)))
                .containsExactly(ViolationKind.UNFINISHED_MOVE);
    }

    @Test
    void aRunInWhichTooLittleHappenedFails() {
        Checker demanding = new Checker(true, 1);
        assertThat(demanding
                        .check(history(put(EAST, 0, "a"), get(EAST, 5, "a")))
                        .broken())
                .isEmpty();
        assertThat(demanding
                        .check(history(put(EAST, 0, "a"), get(EAST, 5, "a"), get(WEST, 9, "a")))
                        .broken())
                .isEmpty();
        assertThat(demanding.check(history(miss(EAST, 0))).broken()).containsOnlyKeys(ViolationKind.TOO_LITTLE);
        assertThat(demanding.check(history()).broken()).containsOnlyKeys(ViolationKind.TOO_LITTLE);
        assertThat(demanding
                        .check(history(put(EAST, 0, "a"), get(EAST, 5, "a"), access(Verb.PUT, WEST, 0, UNKNOWN, "")))
                        .broken())
                .containsOnlyKeys(ViolationKind.TOO_LITTLE);
    }

    @Test
    void twoMachinesClocksAreNeverCompared() {
        History one = history(put(EAST, 100, "a"), put(EAST, 110, "b"), delete(EAST, 900, "c"));
        History other = history(get(EAST, 0, "a"), get(EAST, 200, "a"), miss(EAST, 300));
        assertThat(new Checker(true, 0).check(List.of(one, other)).broken()).isEmpty();

        History backwards = history(get(EAST, 0, "b"), get(EAST, 10, "a"));
        assertThat(new Checker(true, 0).check(List.of(one, backwards)).broken())
                .containsOnlyKeys(ViolationKind.READ_WENT_BACK);
    }

    @Test
    void onePartAloneStillShowsALostPreload() {
        HistoryHeader preloaded = new HistoryHeader(HEADER.sites(), HEADER.tables(), true);
        Checker part = new Checker(false, 0);
        assertThat(part.check(new History(preloaded, List.of(get(EAST, 0, "a"), miss(EAST, 10))))
                        .broken())
                .isEmpty();
        Access neverDeleted = new Access(Verb.GET, EAST, 0, KEY + 1, 0, 0, 1, ABSENT, 0, "");
        assertThat(part.check(new History(preloaded, List.of(neverDeleted))).broken())
                .containsOnlyKeys(ViolationKind.LOST_WRITE);
    }

    @Test
    void aHistoryComesBackFromItsFile(@TempDir Path folder) {
        History history = history(put(EAST, 0, "a"), new Settled(1, 2), new Order(0, 3), at("x", "purged", 1));
        try (Recorder recorder = new Recorder(folder.resolve("history"), HEADER)) {
            history.entries().forEach(recorder::add);
            assertThat(recorder.history()).isEqualTo(history);
        }
    }

    private static Set<ViolationKind> broken(HistoryEntry... entries) {
        return new Checker(true, 0).check(history(entries)).broken().keySet();
    }

    private static History history(HistoryEntry... entries) {
        return new History(HEADER, List.of(entries));
    }

    private static Access put(int site, long time, String version) {
        return access(Verb.PUT, site, time, DONE, version);
    }

    private static Access delete(int site, long time, String version) {
        return access(Verb.DELETE, site, time, DONE, version);
    }

    private static Access get(int site, long time, String version) {
        return access(Verb.GET, site, time, DONE, version);
    }

    private static Access miss(int site, long time) {
        return access(Verb.GET, site, time, ABSENT, "");
    }

    /** Operations of one site at one time are a batch. */
    private static Access access(Verb verb, int site, long time, Outcome outcome, String version) {
        long write = verb == Verb.DELETE ? 0 : write(version);
        return new Access(verb, site, 0, KEY, time * 2 + site, time, time + 1, outcome, write, version);
    }

    private static long write(String version) {
        return version.hashCode();
    }

    private static Sighting at(String primary, String state, int storages) {
        return new Sighting(0, "server", 0, primary, state, primary, storages);
    }
}
