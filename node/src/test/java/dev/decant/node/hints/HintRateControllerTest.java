package dev.decant.node.hints;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Senders with endless hints, 80 ms from a receiver that does one thing at a time. */
class HintRateControllerTest {
    private static final long MILLISECOND = 1_000_000;
    private static final long SECOND = 1_000 * MILLISECOND;
    private static final long STEP = MILLISECOND / 20;

    private record Answer(HintRateController flow, long id, long at) {}

    private final Deque<Answer> answers = new ArrayDeque<>();
    private final List<Long> waits = new ArrayList<>();
    private long now;
    private long busyUntil;
    private long ids;

    @Test
    void oneSenderFindsMostOfWhatTheReceiverCanTake() {
        List<HintRateController> flows = senders(1);
        run(flows, 2_000, 15);
        assertThat(run(flows, 2_000, 20)).isGreaterThan(1_400);
    }

    @Test
    void manySendersKeepItsQueueShort() {
        List<HintRateController> flows = senders(9);
        run(flows, 2_000, 15);
        assertThat(run(flows, 2_000, 20)).isGreaterThan(1_400);
        assertThat(waits).allMatch(wait -> wait < 200 * MILLISECOND);
    }

    @Test
    void theyGiveWayWhenItHasLessRoom() {
        List<HintRateController> flows = senders(9);
        run(flows, 5_000, 20);
        run(flows, 500, 10);
        run(flows, 500, 10);
        assertThat(waits).allMatch(wait -> wait < 200 * MILLISECOND);
    }

    @Test
    void aReceiverThatStallsGetsTheLeast() {
        List<HintRateController> flows = senders(1);
        run(flows, 2_000, 15);
        busyUntil = now + 10 * SECOND;
        run(flows, 2_000, 3);
        assertThat(flows.get(0).perSecond()).isEqualTo(HintRateController.LEAST_PER_SECOND);
    }

    @Test
    void afterAPauseTheRateStartsLowAgain() {
        List<HintRateController> flows = senders(1);
        run(flows, 2_000, 15);
        run(List.of(), 2_000, 60);
        assertThat(run(flows, 2_000, 1)).isLessThan(100);
    }

    private static List<HintRateController> senders(int count) {
        return Stream.generate(() -> new HintRateController(0)).limit(count).toList();
    }

    /** Gives the hints a second, and leaves in {@code waits} how long each stood in the receiver's queue. */
    private int run(List<HintRateController> flows, int capacity, int seconds) {
        waits.clear();
        for (long end = now + seconds * SECOND; now < end; now += STEP) {
            while (!answers.isEmpty() && answers.element().at() <= now) {
                Answer answer = answers.remove();
                answer.flow().answered(answer.id(), now);
            }
            for (HintRateController flow : flows) {
                if (flow.nanosToWait(now) <= 0) {
                    flow.sent(++ids, 100, now);
                    waits.add(Math.max(0, busyUntil - now));
                    busyUntil = Math.max(busyUntil, now) + SECOND / capacity;
                    answers.add(new Answer(flow, ids, busyUntil + 80 * MILLISECOND));
                }
            }
        }
        return waits.size() / seconds;
    }
}
