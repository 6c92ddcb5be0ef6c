package dev.decant.store.host;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.Answer;
import dev.decant.store.call.AnswerHead;
import dev.decant.store.call.BundleCalls;
import dev.decant.store.call.Bundles;
import dev.decant.store.call.Call;
import dev.decant.store.call.Gathering;
import dev.decant.store.call.Handlers;
import dev.decant.store.call.Peers;
import dev.decant.store.call.RequestHead;
import dev.decant.store.format.Holder;
import dev.decant.store.format.NodeRef;
import dev.decant.store.format.ReplicaId;
import dev.decant.store.format.Tag;
import dev.decant.store.format.Tagged;
import dev.decant.store.format.Voice;
import dev.decant.store.port.Network;
import dev.decant.store.port.StoreLimits;
import dev.decant.store.replica.TestLoop;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BundlesTest {

    /** The node answers with the same record after so long, and refuses a negative time. */
    record Wait(@Tag(1) long millis) {}

    private static final Call<Wait, Wait> WAIT =
            new Call<>(1, "wait", Call.Callee.REPLICA, Network.Lane.STREAM, Wait.class, Wait.class);
    private static final Holder HOLDER =
            new Holder(new ReplicaId(7, "east", 0, 0), new NodeRef("n1", "east", "hot", "", "n1:1"), true);

    private final TestLoop time = new TestLoop(1);
    private final ProtocolLoop loop = time.of(() -> true);
    private final List<Integer> codesOnTheWire = new ArrayList<>();
    private final Bundles bundles =
            new Bundles(loop, new Gathering(loop), new Peers(this::carry, "east", Optional::empty));
    private Handlers node = startNode();
    private int served;

    @Test
    void callsOfOneTurnShareACallAndALoneOneGoesAsItIs() {
        List<CompletableFuture<Answer<Wait>>> calls = call(1, 2, 3);
        time.pass(ofMillis(10));
        call(4);
        time.pass(ofMillis(10));

        assertThat(calls).extracting(it -> it.join().body().millis()).containsExactly(1L, 2L, 3L);
        assertThat(codesOnTheWire).containsExactly(BundleCalls.BUNDLE.code(), WAIT.code());
    }

    @Test
    void aSlowRequestHoldsUpNoOtherAndARefusalFailsNoOther() {
        List<CompletableFuture<Answer<Wait>>> calls = call(900, 1, -1);

        time.pass(ofMillis(50));
        assertThat(calls.get(0)).isNotDone();
        assertThat(calls.get(1)).isCompleted();
        assertThat(failureOf(calls.get(2))).isEqualTo("node n1: it is refused");

        time.pass(ofSeconds(1));
        assertThat(calls.get(0)).isCompleted();
    }

    @Test
    void eachRequestKeepsItsTimeout() {
        List<CompletableFuture<Answer<Wait>>> calls = call(3_000, 6_000);

        time.pass(ofMillis(5_010));

        assertThat(calls.get(0)).isCompleted();
        assertThat(failureOf(calls.get(1))).isEqualTo("node n1: timed out");
    }

    @Test
    void aNodeThatStartsAnewFailsOnlyWhatItHadNotAnswered() {
        List<CompletableFuture<Answer<Wait>>> calls = call(1, 900);
        time.pass(ofMillis(5));
        node = startNode();

        time.pass(ofMillis(100));

        assertThat(calls.get(0)).isCompleted();
        assertThat(failureOf(calls.get(1))).contains("started anew");
    }

    @Test
    void anyRequestsAreServedOnceAndGetTheirOwnAnswers() {
        Random random = new Random(1);
        for (int round = 0; round < 50; round++) {
            long[] millis = random.longs(1 + random.nextInt(300), 0, 1 + random.nextInt(400))
                    .toArray();
            served = 0;

            List<CompletableFuture<Answer<Wait>>> calls = call(millis);
            time.pass(ofMillis(500));

            assertThat(calls).allMatch(CompletableFuture::isDone);
            assertThat(calls.stream().mapToLong(it -> it.join().body().millis()).toArray())
                    .isEqualTo(millis);
            assertThat(served).isEqualTo(millis.length);
        }
    }

    private List<CompletableFuture<Answer<Wait>>> call(long... millis) {
        return LongStream.of(millis)
                .mapToObj(it -> bundles.call(HOLDER, WAIT, new Wait(it), ofSeconds(5)))
                .toList();
    }

    private static String failureOf(CompletableFuture<?> call) {
        return call.handle((answer, failure) -> Async.cause(failure).getMessage())
                .getNow("no failure yet");
    }

    private Handlers startNode() {
        Handlers handlers = new Handlers();
        handlers.on(WAIT, (site, wait) -> {
            served++;
            if (wait.millis < 0) {
                throw new Unavailable("it is refused");
            }
            return Async.sleep(loop, ofMillis(wait.millis)).thenApply(woken -> wait);
        });
        new BundleDesk(loop, StoreLimits.STANDARD, request -> serve(handlers, request)).serve(handlers);
        return handlers;
    }

    private static CompletableFuture<byte[]> serve(Handlers handlers, byte[] request) {
        ByteBuffer in = ByteBuffer.wrap(request);
        Optional<Voice> voice = Optional.of(new Voice(0, List.of(), true, 1, 1, false));
        return handlers.find(Tagged.decodeHead(RequestHead.class, in).code())
                .handle("east", in)
                .handle((body, failure) -> failure == null
                        ? Tagged.encode(new AnswerHead("", voice), body)
                        : Tagged.encode(new AnswerHead(Async.cause(failure).getMessage(), voice), Call.NOTHING));
    }

    private CompletableFuture<byte[]> carry(
            String address, boolean isFar, Network.Lane lane, byte[] request, Duration timeout) {
        codesOnTheWire.add(
                Tagged.decodeHead(RequestHead.class, ByteBuffer.wrap(request)).code());
        CompletableFuture<byte[]> answer = new CompletableFuture<>();
        loop.after(ofMillis(1), () -> Async.detach(serve(node, request).thenAccept(answer::complete)));
        loop.after(timeout, () -> answer.completeExceptionally(new Unavailable("timed out")));
        return answer;
    }
}
