package dev.decant.store.quorum;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.row.Version;
import dev.decant.store.LatestLevel;
import dev.decant.store.call.AnswerHead;
import dev.decant.store.call.Call;
import dev.decant.store.call.Peers;
import dev.decant.store.call.ReplicaCalls;
import dev.decant.store.call.RequestHead;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.format.NodeRef;
import dev.decant.store.format.ReplicaId;
import dev.decant.store.format.Tagged;
import dev.decant.store.format.Term;
import dev.decant.store.format.Voice;
import dev.decant.store.port.Network;
import dev.decant.store.port.StoreLimits;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The test is the network and the clock: it sees each call, and answers when it likes. */
class QuorumsTest implements ProtocolLoop, Network, GroupViews {
    private static final Term FIRST = new Term(0, 1, 0);
    private static final Term SECOND = new Term(0, 2, 0);
    private static final Storage STORAGE = new Storage("0".repeat(32), "hot", 1).spreadOver(List.of(7L));
    private static final Key KEY = new Key(0, "k");
    private static final Row OLD = Row.document(KEY, new Version(1, 1), new byte[1]);
    private static final Row NEW = Row.document(KEY, new Version(2, 1), new byte[1]);

    private record Sent(int seat, int code, CompletableFuture<byte[]> answer) {}

    private final List<Sent> sent = new ArrayList<>();
    private final List<Runnable> timers = new ArrayList<>();
    private final QuorumRows rows = new QuorumRows(
            this,
            new Quorums(this, new Peers(this, "east", Optional::empty), this, StoreLimits.STANDARD, new LatestLevel()),
            StoreLimits.STANDARD);
    private final List<Holder> successors = new ArrayList<>();
    private long now;

    @Test
    void aWriteNeedsTwoAnswersOfWhichNeitherKnowsThatTheOtherHasRestarted() {
        CompletableFuture<Void> write = rows.write(STORAGE, List.of(NEW), true);
        answer(0, ReplicaCalls.WRITE, Call.NOTHING, FIRST);
        answer(1, ReplicaCalls.WRITE, Call.NOTHING, SECOND);
        assertThat(write).isNotDone();

        answer(2, ReplicaCalls.WRITE, Call.NOTHING, SECOND);
        assertThat(write).isCompleted();
    }

    @Test
    void theCallToASilentReplicaKeepsNoRowOfAWriteThatIsDone() {
        assertCollected(writtenToTwo());
        assertThat(sent).singleElement().matches(it -> !it.answer.isDone());
    }

    @Test
    void theWatchForASlowReplicaKeepsNoRowOfAReadThatIsDone() {
        assertCollected(readFromTwo());
        assertThat(timers).isNotEmpty();
    }

    private WeakReference<byte[]> readFromTwo() {
        CompletableFuture<Optional<Row>> read = rows.read(STORAGE, KEY);
        answer(0, ReplicaCalls.READ, whole(NEW), FIRST);
        answer(1, ReplicaCalls.READ, head(NEW), FIRST);
        return new WeakReference<>(read.join().orElseThrow().cell());
    }

    private static void assertCollected(WeakReference<byte[]> cell) {
        for (int tries = 0; tries < 20 && cell.get() != null; tries++) {
            System.gc();
        }
        assertThat(cell.get()).isNull();
    }

    private WeakReference<byte[]> writtenToTwo() {
        Row large = Row.document(KEY, new Version(1, 1), new byte[1 << 20]);
        CompletableFuture<Void> write = rows.write(STORAGE, List.of(large), true);
        answer(0, ReplicaCalls.WRITE, Call.NOTHING, FIRST);
        answer(1, ReplicaCalls.WRITE, Call.NOTHING, FIRST);
        assertThat(write).isCompleted();
        return new WeakReference<>(large.cell());
    }

    @Test
    void aWriteDoesNotWaitForAMachineThatHasBeenReplacedAndSwitchedOff() {
        successors.add(new Holder(new ReplicaId(7, "east", 2, 1), new NodeRef("new", "east", "hot", "", "2"), true));
        CompletableFuture<Void> write = rows.write(STORAGE, List.of(NEW), true);
        answer(0, ReplicaCalls.WRITE, Call.NOTHING, FIRST);
        sent.get(0).answer.completeExceptionally(new Unavailable("the connection ended"));
        sent.clear();

        now += StoreLimits.STANDARD.retryAfter().toNanos();
        List.copyOf(timers).forEach(Runnable::run);
        answer(2, ReplicaCalls.WRITE, Call.NOTHING, FIRST);

        assertThat(write).isCompleted();
    }

    @Test
    void aWriteAsksAgainWhileASuccessorJoins() {
        successors.add(new Holder(new ReplicaId(7, "east", 2, 1), new NodeRef("new", "east", "hot", "", "2"), false));
        CompletableFuture<Void> write = rows.write(STORAGE, List.of(NEW), true);
        answer(0, ReplicaCalls.WRITE, Call.NOTHING, FIRST);
        while (!sent.isEmpty()) {
            sent.remove(0).answer.completeExceptionally(new Unavailable("not now"));
        }

        List.copyOf(timers).forEach(Runnable::run);
        answer(2, ReplicaCalls.WRITE, Call.NOTHING, FIRST);

        assertThat(write).isCompleted();
    }

    @Test
    void aFailureNamesTheNodesThatDidNotAnswer() {
        CompletableFuture<Void> write = rows.write(STORAGE, List.of(NEW), true);
        answer(0, ReplicaCalls.WRITE, Call.NOTHING, FIRST);
        sent.forEach(it -> it.answer.completeExceptionally(new Unavailable("no answer")));

        assertThatThrownBy(() -> write.getNow(null)).hasMessageContainingAll("ring hot in east", "node n1", "node n2");
    }

    @Test
    void aReadPassesOverASlowReplicaWithinTenMillisecondsAndTheNextDoesNotAskIt() {
        CompletableFuture<Optional<Row>> read = rows.read(STORAGE, KEY);
        answer(1, ReplicaCalls.READ, head(NEW), FIRST);
        assertThat(sent).extracting(Sent::seat).containsExactly(0);

        now += Duration.ofMillis(10).toNanos();
        List.copyOf(timers).forEach(Runnable::run);
        answer(2, ReplicaCalls.READ, whole(NEW), FIRST);
        assertThat(read).isCompletedWithValue(Optional.of(NEW));

        sent.clear();
        rows.read(STORAGE, KEY);
        assertThat(sent).extracting(Sent::seat).containsExactly(1, 2);
    }

    @Test
    void whenAllReadsAreSlowTheThirdReplicaIsAskedOnlyInPlaceOfASilentOne() {
        int hedged = 0;
        CompletableFuture<Optional<Row>> read = slowRead();
        while (sent.size() == 3) {
            assertThat(++hedged).isLessThan(2 * HedgeAllowance.BURST);
            answer(0, ReplicaCalls.READ, whole(NEW), FIRST);
            answer(1, ReplicaCalls.READ, head(NEW), FIRST);
            read = slowRead();
        }

        rows.write(STORAGE, List.of(NEW), true);
        answer(0, ReplicaCalls.WRITE, Call.NOTHING, FIRST);
        answer(1, ReplicaCalls.READ, head(NEW), FIRST);
        sent.clear();
        pass(StoreLimits.STANDARD.retryAfter());
        assertThat(sent).isEmpty();

        pass(StoreLimits.STANDARD.retryAfter());
        answer(2, ReplicaCalls.READ, whole(NEW), FIRST);
        assertThat(read).isCompletedWithValue(Optional.of(NEW));
    }

    private CompletableFuture<Optional<Row>> slowRead() {
        sent.clear();
        CompletableFuture<Optional<Row>> read = rows.read(STORAGE, KEY);
        pass(Duration.ofMillis(10));
        return read;
    }

    private void pass(Duration time) {
        now += time.toNanos();
        List<Runnable> due = List.copyOf(timers);
        timers.clear();
        due.forEach(Runnable::run);
    }

    @Test
    void aRowThatOneReplicaHasIsAnsweredOnlyOnceTwoHaveIt() {
        CompletableFuture<Optional<Row>> read = rows.read(STORAGE, KEY);
        answer(0, ReplicaCalls.READ, whole(OLD), FIRST);
        answer(1, ReplicaCalls.READ, head(NEW), FIRST);
        answer(0, ReplicaCalls.READ, whole(OLD), FIRST);
        answer(1, ReplicaCalls.READ, whole(NEW), FIRST);
        answer(1, ReplicaCalls.WRITE, Call.NOTHING, FIRST);
        assertThat(read).isNotDone();

        answer(2, ReplicaCalls.WRITE, Call.NOTHING, FIRST);
        assertThat(read).isCompletedWithValue(Optional.of(NEW));
    }

    /** The first replica alone has a failed write, and loses its disk before the read has given the row to a second. */
    @Test
    void aReadDoesNotCountAHolderThatIsReplacedDuringItsWriteBack() {
        CompletableFuture<Optional<Row>> read = rows.read(STORAGE, KEY);
        answer(0, ReplicaCalls.READ, whole(NEW), FIRST);
        answer(1, ReplicaCalls.READ, head(OLD), FIRST);
        answer(0, ReplicaCalls.WRITE, Call.NOTHING, FIRST);
        answer(1, ReplicaCalls.WRITE, Call.NOTHING, SECOND);
        assertThat(read).isNotDone();

        answer(2, ReplicaCalls.WRITE, Call.NOTHING, SECOND);
        assertThat(read).isCompletedWithValue(Optional.of(NEW));
    }

    @Test
    void norDoTwoReplicasAgreeIfTheFirstWasReplacedBeforeTheSecondAnswered() {
        CompletableFuture<Optional<Row>> read = rows.read(STORAGE, KEY);
        answer(0, ReplicaCalls.READ, whole(NEW), FIRST);
        answer(1, ReplicaCalls.READ, head(NEW), SECOND);

        assertThat(read).isNotDone();
    }

    @Test
    void aReadPrefersTheThirdReplicaToOneThatMayHaveBeenResumed() {
        for (Voice resumed : List.of(voice(0, FIRST).asUnsure(), behind(0))) {
            now += Duration.ofSeconds(1).toNanos();
            CompletableFuture<Optional<Row>> read = rows.read(STORAGE, KEY);
            answer(resumed, ReplicaCalls.READ, whole(OLD));
            answer(1, ReplicaCalls.READ, head(OLD), FIRST);
            assertThat(read).isNotDone();

            answer(2, ReplicaCalls.READ, whole(NEW), FIRST);
            answer(1, ReplicaCalls.WRITE, Call.NOTHING, FIRST);
            answer(2, ReplicaCalls.WRITE, Call.NOTHING, FIRST);
            assertThat(read).isCompletedWithValue(Optional.of(NEW));
            sent.clear();
        }
    }

    @Test
    void aWrongClockBesideASilentReplicaDelaysOneRequestUntilThatAnswersAgain() {
        CompletableFuture<Void> first = writeWithAWrongClock();
        assertThat(first).isNotDone();
        now += StoreLimits.STANDARD.retryAfter().toNanos();
        List.copyOf(timers).forEach(Runnable::run);
        assertThat(first).isCompleted();

        assertThat(writeWithAWrongClock()).isCompleted();

        answer(2, ReplicaCalls.WRITE, Call.NOTHING, FIRST);
        assertThat(writeWithAWrongClock()).isNotDone();
    }

    private CompletableFuture<Void> writeWithAWrongClock() {
        CompletableFuture<Void> write = rows.write(STORAGE, List.of(NEW), true);
        answer(behind(0), ReplicaCalls.WRITE, Call.NOTHING);
        answer(1, ReplicaCalls.WRITE, Call.NOTHING, FIRST);
        return write;
    }

    private static Voice behind(int seat) {
        return new Voice(seat, List.of(FIRST, FIRST, FIRST), true, 1, -2_000_000, false);
    }

    private static Voice voice(int seat, Term ofSeatZero) {
        return new Voice(seat, List.of(ofSeatZero, FIRST, FIRST), true, 1, 0, false);
    }

    private static ReplicaCalls.Found whole(Row row) {
        return new ReplicaCalls.Found(List.of(row), List.of(), Optional.empty());
    }

    private static ReplicaCalls.Found head(Row row) {
        return new ReplicaCalls.Found(List.of(), List.of(row.head()), Optional.empty());
    }

    private void answer(int seat, Call<?, ?> call, Record body, Term ofSeatZero) {
        answer(voice(seat, ofSeatZero), call, body);
    }

    private void answer(Voice voice, Call<?, ?> call, Record body) {
        Sent asked = sent.stream()
                .filter(it -> it.seat == voice.seat() && it.code == call.code())
                .findFirst()
                .orElseThrow();
        sent.remove(asked);
        asked.answer.complete(Tagged.encode(new AnswerHead("", Optional.of(voice)), body));
    }

    @Override
    public CompletableFuture<byte[]> call(String address, boolean isFar, Lane lane, byte[] request, Duration timeout) {
        Sent call = new Sent(
                Integer.parseInt(address),
                Tagged.decodeHead(RequestHead.class, ByteBuffer.wrap(request)).code(),
                new CompletableFuture<>());
        sent.add(call);
        return call.answer;
    }

    @Override
    public CompletableFuture<Group> group(long id) {
        return CompletableFuture.completedFuture(new Group(
                id,
                "hot",
                false,
                3,
                IntStream.range(0, 3)
                        .mapToObj(seat -> new Holder(
                                new ReplicaId(id, "east", seat, 0),
                                new NodeRef("n" + seat, "east", "hot", "", "" + seat),
                                true))
                        .toList()));
    }

    @Override
    public void doubt(long id) {}

    @Override
    public CompletableFuture<Group> fresh(Group known) {
        return CompletableFuture.completedFuture(known.merge(successors));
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
        timers.add(task);
    }

    @Override
    public void execute(Runnable task) {
        timers.add(task);
    }

    @Override
    public RandomGenerator random() {
        return new SplittableRandom(1);
    }
}
