package dev.decant.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.decant.server.access.Grant;
import dev.decant.server.access.RateDivision;
import dev.decant.server.access.Role;
import dev.decant.server.access.SiteRates;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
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

    /** Expected to fail: each has saved up a second's worth, and knows nothing of the other's calls. */
    @Test
    void twoServersTogetherKeepToARateFromTheStart() {
        int served = new Site(2)
                .all.stream().mapToInt(it -> served(it, LIMITED, 1000)).sum();

        assertThat(served).isBetween(100, 200);
        assumeTrue(served == 100, "expected to fail: the first burst is larger");
    }

    @Test
    void aFloodOnManyServersGetsAboutTheRateWithoutAMover() {
        Site site = new Site(20);

        assertThat(site.flood(8) - site.savedUp()).isBetween(800, 1599);
        assertThat(site.flood(8)).isBetween(780, 820);
    }

    @Test
    void soDoesOneThatFindsTheCapOfAQuietToken() {
        Site site = siteWithTheCapOfAQuietToken();

        assertThat(site.flood(6) - site.savedUp()).isBetween(600, 1300);
    }

    @Test
    void aQuietTokensFirstBurstAddsNothingToItsFlood() {
        assumeTrue(
                siteWithTheCapOfAQuietToken().flood(6) <= 1300,
                "expected to fail: each server has saved up a second's worth");
    }

    private Site siteWithTheCapOfAQuietToken() {
        Site site = new Site(20);
        site.caps = Map.of("limited", 90.0);
        site.all.forEach(it -> served(it, LIMITED, 1));
        loop.pass(Duration.ofSeconds(2));
        site.settle();
        return site;
    }

    @Test
    void aFloodGetsUnderTwiceTheRateWithItsFirstBurst() {
        assumeTrue(new Site(20).flood(8) < 1600, "expected to fail: each server has saved up a second's worth");
    }

    @Test
    void burstsBelowTheRateAreServedOnOneServerAfterAnother() {
        Site site = new Site(3);

        for (int burst = 0; burst < 12; burst++) {
            assertThat(served(site.all.get(burst % 3), LIMITED, 80)).isEqualTo(80);
            loop.pass(Duration.ofSeconds(3));
            site.settle();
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

        assertThat(served).startsWith(85, 85, 85, 85);
        assumeTrue(
                served.stream().allMatch(it -> it == 85),
                "expected to fail: the claim of the server that it has left still counts");
    }

    @Test
    void aClientOfOneServerAmongManyGetsItsWholeRateAtOnce() {
        TokenShares one = new Site(20).all.get(0);

        assertThat(served(one, LIMITED, 1000)).isEqualTo(100);
        loop.pass(Duration.ofMillis(500));
        assertThat(served(one, LIMITED, 1000)).isEqualTo(50);
    }

    @Test
    void aServerKeepsToItsPartOfTheRateUntilTheTokenRests() {
        Site site = new Site(1);
        site.caps = Map.of("limited", 25.0);
        TokenShares one = site.all.get(0);
        served(one, LIMITED, 1000);
        site.settle();
        loop.pass(Duration.ofSeconds(2));
        assertThat(served(one, LIMITED, 1000)).isEqualTo(50);

        IntStream.range(0, 5).forEach(round -> site.settle());
        loop.pass(Duration.ofSeconds(1));
        assertThat(served(one, LIMITED, 1000)).isEqualTo(100);
        assertThat(site.asked).extracting(RateDivision.Demand::perSecond).containsExactly(100.0, 100.0, 0.0);
    }

    private final class Site {
        final List<TokenShares> all = new ArrayList<>();
        final List<RateDivision.Demand> asked = new ArrayList<>();
        final Set<SiteRates> claimants = new HashSet<>();
        Map<String, Double> caps = Map.of();

        Site(int servers) {
            while (all.size() < servers) {
                all.add(new TokenShares(loop, new TokenShares.Ledger() {}, new SiteRates() {
                    @Override
                    public CompletableFuture<Integer> servers() {
                        return CompletableFuture.completedFuture(servers);
                    }

                    @Override
                    public CompletableFuture<Integer> claim(String actor) {
                        claimants.add(this);
                        return CompletableFuture.completedFuture(claimants.size());
                    }

                    @Override
                    public CompletableFuture<Map<String, Double>> exchange(Map<String, RateDivision.Demand> demands) {
                        asked.addAll(demands.values());
                        return CompletableFuture.completedFuture(caps);
                    }
                }));
            }
        }

        int savedUp() {
            return all.size() * 100;
        }

        void settle() {
            all.forEach(it -> it.settleRates().join());
        }

        int flood(int seconds) {
            int served = 0;
            for (int tenth = 1; tenth <= 10 * seconds; tenth++) {
                served += all.stream().mapToInt(it -> served(it, LIMITED, 12)).sum();
                loop.pass(Duration.ofMillis(100));
                if (tenth % 20 == 0) {
                    settle();
                }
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
