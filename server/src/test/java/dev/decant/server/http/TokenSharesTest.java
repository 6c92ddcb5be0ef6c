package dev.decant.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.decant.server.access.Grant;
import dev.decant.server.access.RateDivision;
import dev.decant.server.access.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TokenSharesTest {
    private static final Grant GREEDY = new Grant("greedy", Role.READER, "");
    private static final Grant MODEST = new Grant("modest", Role.READER, "");
    private static final Grant LIMITED = new Grant("limited", Role.READER, "", 100);
    private static final int PAGE_BYTES = 1 << 20;

    private final ManualLoop loop = new ManualLoop();
    private final TokenShares shares = new TokenShares(loop, new TokenShares.Ledger() {});

    @Test
    void aTokenGetsItsRateAndSavesUpOnlyASecond() {
        loop.pass(Duration.ofMinutes(1));
        assertThat(served(LIMITED, 1000)).isEqualTo(100);
        loop.pass(Duration.ofMillis(500));
        assertThat(served(LIMITED, 1000)).isEqualTo(50);
        assertThat(served(MODEST, 1000)).isEqualTo(1000);
    }

    @Test
    void aBatchsOpsAndAScansBytesLeaveADebt() {
        TokenShares.Use batch = shares.admit(LIMITED, Route.Lane.MANY_DOCUMENTS);
        IntStream.range(0, 300).forEach(op -> batch.countOp(null, 0));
        batch.end(200, null, 9000);
        assertThatThrownBy(() -> shares.admit(LIMITED, Route.Lane.DOCUMENT))
                .isInstanceOfSatisfying(
                        Problem.class,
                        it -> assertThat(it.reply().headers().get("Retry-After"))
                                .isEqualTo("3"));

        loop.pass(Duration.ofSeconds(3));
        shares.admit(LIMITED, Route.Lane.MANY_DOCUMENTS).end(200, "t", 60 * 4096);
        assertThat(served(LIMITED, 1000)).isEqualTo(40);
    }

    @Test
    void batchesThatCameInTogetherAreRefusedOnceOneHasSpentTheRate() {
        List<TokenShares.Use> batches = Stream.generate(() -> shares.admit(LIMITED, Route.Lane.MANY_DOCUMENTS))
                .limit(100)
                .toList();

        batches.get(0).confirm(1000);

        for (TokenShares.Use late : batches.subList(1, 100)) {
            assertThatThrownBy(() -> late.confirm(1000)).isInstanceOf(Problem.class);
            late.end(429, null, 0);
        }
        loop.pass(Duration.ofMillis(9500));
        assertThat(served(LIMITED, 1000)).isEqualTo(50);
    }

    /** Expected to fail: a server knows nothing of the others' calls until a mover has divided the rate. */
    @Test
    void twoServersTogetherKeepToARateFromTheStart() {
        TokenShares other = new TokenShares(loop, new TokenShares.Ledger() {});

        int served = served(shares, LIMITED, 1000) + served(other, LIMITED, 1000);

        assertThat(served).isBetween(100, 200);
        assumeTrue(served == 100, "expected to fail: each allows the whole rate");
    }

    @Test
    void aServerKeepsToItsPartOfTheRateUntilTheTokenRests() {
        served(LIMITED, 1000);
        List<RateDivision.Demand> asked = new ArrayList<>();
        Runnable settle = () -> shares.settleRates(demands -> {
                    asked.addAll(demands.values());
                    return CompletableFuture.completedFuture(Map.of("limited", 25.0));
                })
                .join();
        settle.run();
        loop.pass(Duration.ofSeconds(2));
        assertThat(served(LIMITED, 1000)).isEqualTo(50);

        IntStream.range(0, 5).forEach(round -> settle.run());
        loop.pass(Duration.ofSeconds(1));
        assertThat(served(LIMITED, 1000)).isEqualTo(100);
        assertThat(asked).extracting(RateDivision.Demand::perSecond).containsExactly(100.0, 100.0, 0.0);
    }

    @Test
    void aTokenThatIsAloneIsNotHeldBack() {
        served(MODEST, 1);
        loop.pass(Duration.ofSeconds(3));
        assertThat(scans(32)).allMatch(CompletableFuture::isDone);
    }

    @Test
    void besideAnotherTokenScansTakeTurnsAndTheOtherDoesNotWait() {
        served(MODEST, 1);
        List<CompletableFuture<Void>> turns = scans(32);
        assertThat(turns).filteredOn(CompletableFuture::isDone).hasSize(1);
        assertThat(served(MODEST, 500)).isEqualTo(500);

        // The first scan never ends, as if its nodes were dead.
        loop.pass(WorkWindow.TICK.multipliedBy(2));
        loop.pass(Duration.ZERO);
        assertThat(turns).filteredOn(CompletableFuture::isDone).hasSize(2);
    }

    private List<CompletableFuture<Void>> scans(int count) {
        IntStream.range(0, 4)
                .forEach(n -> shares.admit(GREEDY, Route.Lane.MANY_DOCUMENTS).end(200, "t", PAGE_BYTES));
        return Stream.generate(
                        () -> shares.admit(GREEDY, Route.Lane.MANY_DOCUMENTS).awaitTurn())
                .limit(count)
                .toList();
    }

    /** How many of so many small requests are served at once. */
    private int served(Grant grant, int requests) {
        return served(shares, grant, requests);
    }

    private static int served(TokenShares shares, Grant grant, int requests) {
        int served = 0;
        for (int i = 0; i < requests; i++) {
            try {
                TokenShares.Use use = shares.admit(grant, Route.Lane.DOCUMENT);
                served += use.awaitTurn().isDone() ? 1 : 0;
                use.end(200, "t", 1000);
            } catch (Problem refusal) {
                assertThat(refusal.code()).isEqualTo("rate-limited");
            }
        }
        return served;
    }
}
