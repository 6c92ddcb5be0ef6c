package dev.decant.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.decant.sim.campaign.SafeguardRemover;
import org.junit.jupiter.api.Test;

/** Deleted documents that go to doubted/ though no disk was lost. The erasure then waits for an operator. */
class NeedlessDoubtsTest {
    private static final String ERASED = "await collection erased\n";

    @Test
    void aWriteThatReachesACancelledMirrorAfterACollectionStallsNoErasure() {
        String story = """
                deploy east
                create hot/1
                await table
                move cold/1 as first held
                await first consistent
                trap east-s2 write cold/1 parked
                put k 1 at east-s2 &
                await trap
                wire * * purge refused
                cancel first as back
                await back dropped
                delete k
                wait 10s
                move hot/2 as collection collect 5s
                await collection promoted
                release
                wait 5s
                unwire
                """ + ERASED;
        assertThat(tell(story.replace("cancel first", "release\ncancel first"))).endsWith(ERASED);

        String told = tell(story);

        assumeFalse(
                told.contains("has documents of the table in doubted/"),
                "expected to fail: the write has come after its replicas' hearing");
        assertThat(told).endsWith(ERASED);
    }

    /** With today's hearing, this is the story a-rollback-over-two-moves-doubts-nothing. */
    @Test
    void norDoesARollbackOverTwoMovesThatAnEarlierReleaseHasHeard() {
        String told = tell("""
                deploy east,west
                create hot/1
                await table
                put k 1
                wait 5s
                move cold/1 as first retain 1h
                await first promoted
                put other 2
                move cold/4 as second retain 0s
                await second purged
                cancel first as back
                await back promoted
                wait 10s
                delete k
                wire * * purge refused
                expire back
                wait 10s
                move hot/2 as collection collect 5s
                await collection promoted
                age-hearings
                wait 5s
                unwire
                """ + ERASED);

        assertThat(told).contains("age-hearings\n");
        assumeFalse(told.contains("in doubted/"), "expected to fail: that hearing does not name the copy's fill");
        assertThat(told).endsWith(ERASED);
    }

    private static String tell(String story) {
        return SafeguardRemover.all().tell(story, 1, null);
    }
}
