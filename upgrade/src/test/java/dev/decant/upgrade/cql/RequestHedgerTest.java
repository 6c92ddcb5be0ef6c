package dev.decant.upgrade.cql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.port.ProtocolLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class RequestHedgerTest {
    private static final List<String> NODES = List.of("a", "b", "c");

    private final ManualLoop loop = new ManualLoop();
    private final RequestHedger<String, String> hedging = new RequestHedger<>(loop, failure -> false);
    private final Map<String, Duration> takes = new HashMap<>();
    private final List<String> failing = new ArrayList<>();
    private final List<String> paused = new ArrayList<>();
    private final List<String> sent = new ArrayList<>();
    private final List<Long> waitedMillis = new ArrayList<>();
    private boolean collecting;

    @Test
    void aPausedNodeDelaysOneCallBriefly() {
        askEachMillisecond(1);
        String favourite = sent.get(0);
        takes.put(favourite, Duration.ofSeconds(5));
        sent.clear();

        askEachMillisecond(2000);
        assertThat(sent).containsOnlyOnce(favourite);
        assertThat(waitedMillis).hasSize(2001).allMatch(millis -> millis <= 20);
    }

    @Test
    void aNodeThatAnswersAgainIsUsedAgain() {
        askEachMillisecond(1);
        String favourite = sent.get(0);
        takes.put(favourite, Duration.ofMillis(500));
        askEachMillisecond(100);
        takes.clear();
        loop.runFor(Duration.ofSeconds(1));
        sent.clear();
        askEachMillisecond(1);
        assertThat(sent).endsWith(favourite);
    }

    @Test
    void nodesThatAreSlowButAnswerGetLittleExtraLoad() {
        NODES.forEach(node -> takes.put(node, Duration.ofMillis(400)));
        askEachMillisecond(2000);
        sent.clear();

        askEachMillisecond(5000);
        assertThat(sent).hasSizeLessThan(5000 * 103 / 100);
    }

    @Test
    void nodesThatAreBehindAreNotSentTheirQueueAgainAtEachCollection() {
        NODES.forEach(node -> takes.put(node, Duration.ofMillis(400)));
        collecting = true;
        askEachMillisecond(2000);
        sent.clear();

        askEachMillisecond(5000);
        assertThat(sent).hasSizeLessThan(5000 * 103 / 100);
    }

    @Test
    void evenOnARingThatIsFarBehindAPausedNodesCallsGoElsewhere() {
        NODES.forEach(node -> takes.put(node, Duration.ofSeconds(1)));
        askEachMillisecond(6000);
        paused.add("a");
        askEachMillisecond(6000);
        loop.runFor(Duration.ofSeconds(5));
        assertThat(waitedMillis).hasSize(12_000);
    }

    @Test
    void onceTheRingHasCaughtUpAPausedNodeIsNoticedAsSoonAsEver() {
        NODES.forEach(node -> takes.put(node, Duration.ofMillis(400)));
        askEachMillisecond(1000);
        takes.clear();
        askEachMillisecond(3000);
        takes.put(sent.get(sent.size() - 1), Duration.ofSeconds(5));
        waitedMillis.clear();

        askEachMillisecond(100);
        assertThat(waitedMillis).hasSize(100).allMatch(millis -> millis <= 20);
    }

    @Test
    void aCallFailsOnlyWhenEveryNodeHasFailedIt() {
        failing.addAll(List.of("a", "b"));
        CompletableFuture<String> saved = ask();
        loop.runFor(Duration.ofMillis(5));
        assertThat(saved).isCompletedWithValue("c");

        failing.add("c");
        sent.clear();
        CompletableFuture<String> lost = ask();
        loop.runFor(Duration.ofMillis(5));
        assertThat(lost).isCompletedExceptionally();
        assertThat(sent).containsExactlyInAnyOrderElementsOf(NODES);
    }

    /** As after a pause, when the driver reads the answer before its timer fires. */
    @Test
    void aSettlingIsNotBelievedOnceSpareReplicasMayHaveCounted() {
        CompletableFuture<String> answer = new CompletableFuture<>();
        CompletableFuture<String> settled = hedging.ask(List.of("a"), StatementProfile.FAR, node -> answer);

        loop.runFor(StatementProfile.FAR.timeout.plusSeconds(2));
        answer.complete("settled");
        loop.runFor(Duration.ofMillis(5));

        assertThat(settled).isCompletedExceptionally();
    }

    private void askEachMillisecond(int calls) {
        for (int n = 0; n < calls; n++) {
            long start = loop.nanos();
            ask().thenRun(() -> waitedMillis.add((loop.nanos() - start) / 1_000_000));
            loop.runFor(Duration.ofMillis(1));
        }
    }

    private CompletableFuture<String> ask() {
        return hedging.ask(NODES, StatementProfile.QUICK, node -> {
            sent.add(node);
            if (failing.contains(node)) {
                return CompletableFuture.failedFuture(new IllegalStateException(node));
            }
            CompletableFuture<String> answer = new CompletableFuture<>();
            loop.after(answerTime(node), () -> {
                if (!paused.contains(node)) {
                    answer.complete(node);
                }
            });
            return answer;
        });
    }

    /** A node that collects garbage answers nothing in the first 30 ms of every 200. */
    private Duration answerTime(String node) {
        Duration time = takes.getOrDefault(node, Duration.ofNanos(500_000));
        long intoCycle = time.plusNanos(loop.nanos()).toMillis() % 200;
        return collecting ? time.plusMillis(Math.max(0, 30 - intoCycle)) : time;
    }

    static final class ManualLoop implements ProtocolLoop {
        private record Task(long at, long order, Runnable run) {}

        private final PriorityQueue<Task> tasks =
                new PriorityQueue<>(Comparator.comparingLong(Task::at).thenComparingLong(Task::order));
        private final RandomGenerator random = new SplittableRandom(1);
        private long now;
        private long queued;

        void runFor(Duration duration) {
            long end = now + duration.toNanos();
            while (!tasks.isEmpty() && tasks.peek().at() <= end) {
                Task task = tasks.remove();
                now = task.at();
                task.run().run();
            }
            now = end;
        }

        /** Time passes, and no task runs. */
        void freezeFor(Duration duration) {
            now += duration.toNanos();
        }

        @Override
        public long nanos() {
            return now;
        }

        @Override
        public long wallMicros() {
            return now / 1000;
        }

        @Override
        public void after(Duration delay, Runnable task) {
            tasks.add(new Task(now + delay.toNanos(), queued++, task));
        }

        @Override
        public void execute(Runnable task) {
            after(Duration.ZERO, task);
        }

        @Override
        public RandomGenerator random() {
            return random;
        }
    }
}
