package dev.decant.store.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.store.format.Holder;
import dev.decant.store.format.NodeRef;
import dev.decant.store.format.ReplicaId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReplicaChoiceTest {
    private static final Duration PROMPT = Duration.ofNanos(200_000);
    private static final List<Holder> HOLDERS = IntStream.range(0, 3)
            .mapToObj(seat -> new Holder(
                    new ReplicaId(7, "east", seat, 0),
                    new NodeRef("n" + seat, "east", "hot", "", "h" + seat + ":1"),
                    true))
            .toList();

    private long now;
    private final ReplicaChoice choice = new ReplicaChoice(() -> now);

    @BeforeEach
    void allArePrompt() {
        IntStream.range(0, 3).forEach(seat -> answers(seat, PROMPT, 20));
    }

    @Test
    void amongPromptNodesAReadAsksTwoAndAlwaysTheSame() {
        answers(0, Duration.ofMillis(20), 1);
        for (int i = 0; i < 20; i++) {
            assertThat(asked()).containsExactly(0, 1);
        }
    }

    @Test
    void aNodeThatOwesAnAnswerIsNotAskedUntilItGivesOne() {
        long sentAt = now;
        pace(0).readSent(sentAt);
        assertThat(asked()).containsExactly(0, 1);

        now += Duration.ofMillis(2).toNanos();
        for (int i = 0; i < 20; i++) {
            assertThat(asked()).containsExactly(1, 2);
        }
        pace(0).readEnded(sentAt, now, true);
        assertThat(asked()).containsExactly(0, 1);
    }

    @Test
    void aPausedNodeComesAfterOneThatIsLateForAMoment() {
        pace(0).readSent(now);
        now += Duration.ofMillis(100).toNanos();
        pace(2).readSent(now);
        now += Duration.ofMillis(2).toNanos();

        assertThat(asked()).containsExactly(1, 2);
    }

    @Test
    void aSlowNodeGetsOnlyAFewReadsThatNobodyWaitsForUntilItIsFastAgain() {
        answers(0, Duration.ofMillis(5), 20);
        List<List<Integer>> reads =
                IntStream.range(0, 80).mapToObj(i -> asked()).toList();
        assertThat(reads).allSatisfy(seats -> assertThat(seats).startsWith(1, 2));
        assertThat(reads).filteredOn(seats -> seats.contains(0)).hasSize(10);

        answers(0, PROMPT, 40);
        assertThat(asked()).containsExactly(0, 1);
    }

    @Test
    void theNodeOnThisMachineMakesNoOtherLookSlow() {
        choice.prefer("h2");
        answers(0, Duration.ofMillis(2), 60);
        answers(1, Duration.ofMillis(2), 60);

        assertThat(asked()).containsExactly(2, 0);
    }

    @Test
    void noSmallReadDependsOnANodeThatIsBusyWithAMove() {
        pace(1).heard(true);
        assertThat(asked()).containsExactly(0, 1, 2);
        assertThat(choice.arrange(new ArrayList<>(HOLDERS), 2, 0, false)).isEqualTo(2);

        pace(1).heard(false);
        pace(2).heard(true);
        assertThat(asked()).containsExactly(0, 1);
    }

    @Test
    void aNodeThatHasFailedIsProbedAndThenNotDependedOnForHalfAMinute() {
        pace(0).passOver(now);
        pace(0).wasAway(now);
        assertThat(asked()).containsExactly(1, 2);

        now += Duration.ofSeconds(1).toNanos();
        assertThat(asked()).containsExactly(1, 2, 0);

        answers(0, PROMPT, 1);
        assertThat(asked()).containsExactly(0, 1, 2);

        now += Duration.ofSeconds(30).toNanos();
        assertThat(asked()).containsExactly(0, 1);
    }

    @Test
    void onlyANodeThatIsFarSlowerThanTheOthersIsShownAsSlowAndNotForEver() {
        List<NodeRef> nodes = HOLDERS.stream().map(Holder::node).toList();
        answers(0, Duration.ofMillis(5), 60);
        assertThat(choice.slowAmong(nodes)).isEmpty();

        answers(0, Duration.ofMillis(50), 20);
        assertThat(choice.slowAmong(nodes)).containsExactly("n0");

        now += Duration.ofMinutes(1).toNanos();
        assertThat(choice.slowAmong(nodes)).isEmpty();
    }

    private NodePace pace(int seat) {
        return choice.paceOf(HOLDERS.get(seat));
    }

    private void answers(int seat, Duration each, int count) {
        for (int i = 0; i < count; i++) {
            long sentAt = now;
            pace(seat).readSent(sentAt);
            now += each.toNanos();
            pace(seat).readEnded(sentAt, now, true);
            pace(seat).heard(false);
        }
    }

    private List<Integer> asked() {
        List<Holder> order = new ArrayList<>(HOLDERS);
        int count = choice.arrange(order, 2, 0, true);
        return order.stream().limit(count).map(Holder::seat).toList();
    }
}
