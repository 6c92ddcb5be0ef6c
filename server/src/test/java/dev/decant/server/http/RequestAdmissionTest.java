package dev.decant.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.support.Async;
import dev.decant.server.access.Grant;
import dev.decant.server.access.Role;
import dev.decant.server.http.RequestAdmission.Work;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RequestAdmissionTest {
    private static final int MIB = 1 << 20;
    private static final long HEAP = 192L * MIB;

    private final ManualLoop loop = new ManualLoop();
    private final RequestAdmission admission = new RequestAdmission(loop, HEAP, full -> {});
    private final List<CompletableFuture<Void>> steps = new ArrayList<>();

    @Test
    void allRoomsOfAllTokensTogetherLeaveTwoFifthsOfTheHeap() {
        long held = 0;
        for (int request = 0; request < 1000; request++) {
            String token = "token" + request % 20;
            RequestAdmission.Share share = admission.new Share();
            held += share.enter(grant(token), Route.Lane.DOCUMENT, MIB).isDone() ? MIB : 0;
            held += share.holdRows(MIB) ? MIB : 0;
            assertThat(work(token, MIB)).isNotDone();
        }

        assertThat(held + (long) steps.size() * MIB).isBetween(HEAP / 2, HEAP * 3 / 5);
    }

    @Test
    void workWaitsForRoomAndIsRefusedWithoutHavingBegun() {
        assertThat(work("shop", HEAP)).isNotDone();
        CompletableFuture<Void> second = work("shop", HEAP);
        CompletableFuture<Void> third = work("shop", HEAP);
        assertThat(steps).hasSize(1);

        steps.get(0).completeExceptionally(new IllegalStateException("storage failed"));
        loop.pass(Duration.ofSeconds(11));

        assertThat(steps).hasSize(2);
        assertThat(second).isNotDone();
        assertThat(third.handle((done, failure) -> Problem.of(failure).status()))
                .isCompletedWithValue(429);
    }

    @Test
    void aBatchThatHasBegunGoesBeforeItsTokensNewRequests() {
        RequestAdmission.Share batch = admission.new Share();
        assertThat(batch.enter(grant("shop"), Route.Lane.MANY_DOCUMENTS, 0)).isCompleted();
        assertThat(batch.inRoom(Work.WRITES, HEAP, Async::done)).isCompleted();
        assertThat(List.of(work("shop", HEAP), work("shop", HEAP))).noneMatch(CompletableFuture::isDone);
        CompletableFuture<Void> secondRound = batch.inRoom(Work.WRITES, HEAP, Async::done);

        steps.get(0).complete(null);

        assertThat(secondRound).isCompleted();
    }

    @Test
    void scansThatHangHoldUpNoWriteOfTheirToken() {
        for (int scan = 0; scan < 100; scan++) {
            RequestAdmission.Share share = admission.new Share();
            assertThat(share.enter(grant("shop"), Route.Lane.WAITING, 0)).isCompleted();
            assertThat(share.inRoom(Work.READS, 4 * MIB, CompletableFuture<Void>::new))
                    .isNotDone();
        }

        assertThat(work("shop", 14 * MIB)).isNotDone();

        assertThat(steps).hasSize(1);
    }

    private CompletableFuture<Void> work(String token, long bytes) {
        RequestAdmission.Share share = admission.new Share();
        assertThat(share.enter(grant(token), Route.Lane.WAITING, 0)).isCompleted();
        return share.inRoom(Work.WRITES, bytes, () -> {
            steps.add(new CompletableFuture<>());
            return steps.get(steps.size() - 1);
        });
    }

    private static Grant grant(String token) {
        return new Grant(token, Role.WRITER, "");
    }
}
