package dev.decant.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.protocol.support.Async;
import dev.decant.server.access.Grant;
import dev.decant.server.access.Role;
import dev.decant.store.catalog.PermitCounters;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
        TokenShares.Use batch = admit(LIMITED, Route.Lane.MANY_DOCUMENTS);
        IntStream.range(0, 300).forEach(op -> batch.countOp(null, 0));
        batch.end(200, null, 9000);
        assertThatThrownBy(() -> admit(LIMITED, Route.Lane.DOCUMENT))
                .cause()
                .isInstanceOfSatisfying(
                        Problem.class,
                        it -> assertThat(it.reply().headers().get("Retry-After"))
                                .isEqualTo("3"));

        loop.pass(Duration.ofSeconds(3));
        admit(LIMITED, Route.Lane.MANY_DOCUMENTS).end(200, "t", 60 * 4096);
        assertThat(served(LIMITED, 1000)).isEqualTo(40);
    }

    @Test
    void batchesThatCameInTogetherAreRefusedOnceOneHasSpentTheRate() {
        List<TokenShares.Use> batches = Stream.generate(() -> admit(LIMITED, Route.Lane.MANY_DOCUMENTS))
                .limit(100)
                .toList();

        batches.get(0).confirm(1000).join();

        for (TokenShares.Use late : batches.subList(1, 100)) {
            assertThatThrownBy(() -> late.confirm(1000).join()).hasCauseInstanceOf(Problem.class);
            late.end(429, null, 0);
        }
        loop.pass(Duration.ofMillis(9500));
        assertThat(served(LIMITED, 1000)).isEqualTo(50);
    }

    @Test
    void twoServersTogetherKeepToARateFromTheStart() {
        int served = new Site(2)
                .all.stream().mapToInt(it -> served(it, LIMITED, 1000)).sum();

        assertThat(served).isEqualTo(100);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 20, 150})
    void aFloodGetsTheRateAndOneBurstOnAnyNumberOfServers(int servers) {
        Site site = new Site(servers);

        assertThat(site.flood(8)).isBetween(860, 900);
        assertThat(site.flood(8)).isBetween(780, 820);
        assertThat(site.draws).as("at most 30 a second from each").isLessThan(16 * 30 * servers);
    }

    @Test
    void aQuietTokensFirstBurstAddsOnlyASecondToItsFlood() {
        Site site = new Site(20);
        site.all.forEach(it -> served(it, LIMITED, 1));
        loop.pass(Duration.ofSeconds(2));

        assertThat(site.flood(6)).isBetween(600, 700);
    }

    @Test
    void batchesOnManyServersLeaveOneDebt() {
        List<TokenShares.Use> batches = new Site(20)
                .all.stream()
                        .map(it -> it.enter(LIMITED, Route.Lane.MANY_DOCUMENTS).join())
                        .toList();

        assertThat(batches.stream().map(it -> it.confirm(1000)))
                .filteredOn(it -> !it.isCompletedExceptionally())
                .hasSize(1);
    }

    @Test
    void aBatchIsNotRefusedForTheDebtThatItsOwnEntryHasLeft() {
        admit(LIMITED, Route.Lane.MANY_DOCUMENTS).end(200, "t", 1000 * 4096);
        loop.pass(Duration.ofMinutes(1));
        TokenShares.Use batch = admit(LIMITED, Route.Lane.MANY_DOCUMENTS);

        assertThat(served(LIMITED, 1)).isZero();
        assertThat(batch.confirm(1000)).isCompleted();
    }

    /** The counter's answers take up to 5 ms, and the client keeps to one server, or to all, for a while. */
    @ParameterizedTest
    @CsvSource({"5, 3", "100, 3", "100, 150", "20000, 3", "20000, 150"})
    void aClientJustBelowItsRateIsNeverRefusedWhereverItGoes(int rate, int servers) {
        Random random = new Random(1);
        Site site = new Site(servers);
        site.delay = () -> Duration.ofMillis(random.nextInt(6));
        Grant steady = new Grant("steady", Role.READER, "", rate);
        List<CompletableFuture<?>> answers = new ArrayList<>();
        int server = 0;
        for (int millis = 0; millis < 20_000; millis++) {
            server = random.nextInt(millis < 10_000 ? 1_000 : 50) == 0 ? random.nextInt(servers + 1) : server;
            while (answers.size() < 0.97 * rate * millis / 1000) {
                answers.add(site.all
                        .get(server == servers ? random.nextInt(servers) : server)
                        .enter(steady, Route.Lane.DOCUMENT)
                        .thenAccept(use -> use.end(200, "t", 100)));
            }
            loop.tick();
        }
        IntStream.range(0, 20).forEach(millis -> loop.tick());

        assertThat(answers.stream()
                        .filter(it -> !it.isDone() || it.isCompletedExceptionally())
                        .count())
                .isZero();
    }

    @Test
    void steadyRequestsDoNotWaitForTheCounter() {
        Site site = new Site(1);
        site.delay = () -> Duration.ofMillis(2);
        Grant busy = new Grant("busy", Role.READER, "", 10_000);
        int waited = 0;
        for (int millis = 0; millis < 5_000; millis++) {
            boolean isLetIn = site.all.get(0).enter(busy, Route.Lane.DOCUMENT).isDone();
            waited += millis > 500 && !isLetIn ? 1 : 0;
            loop.tick();
        }

        assertThat(waited).isZero();
        assertThat(site.draws).isLessThan(100);
    }

    @Test
    void burstsBelowTheRateAreServedOnOneServerAfterAnother() {
        Site site = new Site(3);

        for (int burst = 0; burst < 12; burst++) {
            assertThat(served(site.all.get(burst % 3), LIMITED, 80)).isEqualTo(80);
            loop.pass(Duration.ofSeconds(3));
        }
    }

    @Test
    void aSteadyClientBelowItsRateMayChangeServers() {
        Site site = new Site(3);
        List<Integer> served = new ArrayList<>();

        for (int second = 0; second < 6; second++) {
            served.add(served(site.all.get(second / 3), LIMITED, 85));
            loop.pass(Duration.ofSeconds(1));
        }

        assertThat(served).containsOnly(85);
    }

    @Test
    void aClientOfOneServerAmongManyGetsItsWholeRateAtOnce() {
        TokenShares one = new Site(20).all.get(0);

        assertThat(served(one, LIMITED, 1000)).isEqualTo(100);
        loop.pass(Duration.ofMillis(500));
        assertThat(served(one, LIMITED, 1000)).isEqualTo(50);
    }

    private final class Site {
        final List<TokenShares> all = new ArrayList<>();
        final PermitCounters counters = new PermitCounters(loop);
        Supplier<Duration> delay = () -> Duration.ZERO;
        int draws;

        Site(int servers) {
            while (all.size() < servers) {
                all.add(new TokenShares(loop, new TokenShares.Ledger() {}, draw -> {
                    draws++;
                    Duration trip = delay.get();
                    return trip.isZero()
                            ? counters.draw(draw)
                            : counters.draw(draw).thenCombine(Async.sleep(loop, trip), (drawn, back) -> drawn);
                }));
            }
        }

        int flood(int seconds) {
            int served = 0;
            for (int tenth = 1; tenth <= 10 * seconds; tenth++) {
                served += all.stream().mapToInt(it -> served(it, LIMITED, 12)).sum();
                loop.pass(Duration.ofMillis(100));
            }
            return served;
        }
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
                .forEach(n -> admit(GREEDY, Route.Lane.MANY_DOCUMENTS).end(200, "t", PAGE_BYTES));
        return Stream.generate(() -> admit(GREEDY, Route.Lane.MANY_DOCUMENTS).awaitTurn())
                .limit(count)
                .toList();
    }

    private TokenShares.Use admit(Grant grant, Route.Lane lane) {
        return shares.enter(grant, lane).join();
    }

    /** How many of so many small requests are served at once. */
    private int served(Grant grant, int requests) {
        return served(shares, grant, requests);
    }

    private static int served(TokenShares shares, Grant grant, int requests) {
        int served = 0;
        for (int i = 0; i < requests; i++) {
            try {
                TokenShares.Use use = shares.enter(grant, Route.Lane.DOCUMENT).join();
                served += use.awaitTurn().isDone() ? 1 : 0;
                use.end(200, "t", 1000);
            } catch (CompletionException refusal) {
                assertThat(Problem.of(refusal).code()).isEqualTo("rate-limited");
            }
        }
        return served;
    }
}
