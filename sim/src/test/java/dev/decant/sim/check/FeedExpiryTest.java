package dev.decant.sim.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.sim.story.Story;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A table has left replicas that east uses as a guest. The check accepts a 410 in east only if their entries are really gone. */
class FeedExpiryTest {
    private static final String MOVE = """
            add far@cold in west,north
            create far/1
            await table
            put k 1
            wait 30s
            move hot/1 as home retain 0s
            await home purged
            """;

    @ParameterizedTest
    @ValueSource(strings = {"", "lose-disks cold in west", "lose-disks cold in north", "cut west\nretire west"})
    void entriesThatTheHostStillHasAreNoCause(String fault) {
        FeedExpiry check = after(fault);

        assertThatThrownBy(() -> check.requireCause(0)).isInstanceOf(Violation.class);
    }

    @Test
    void entriesThatAreGoneAreACauseOnlyForAFeedThatHadNotReadThem() {
        FeedExpiry check = after("cut north\nretire north\nwait 1m\nlose-disks cold in west");

        assertThatCode(() -> check.requireCause(0)).doesNotThrowAnyException();
        assertThatThrownBy(() -> check.requireCause(Long.MAX_VALUE)).isInstanceOf(Violation.class);
    }

    private static FeedExpiry after(String fault) {
        Story story = new Story(1, null);
        story.tell("deploy east,west,north");
        FeedExpiry check = new FeedExpiry(story.checker(), 0, List.of("t"));
        assertThat(story.tell(MOVE + fault + "\nwait 1m")).doesNotContain(Story.BROKEN);
        return check;
    }
}
