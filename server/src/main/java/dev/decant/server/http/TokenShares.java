package dev.decant.server.http;

import static java.util.Objects.requireNonNull;

import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.support.Async;
import dev.decant.server.access.Grant;
import dev.decant.server.access.RateDivision;
import dev.decant.server.access.SiteRates;
import dev.decant.server.access.Tokens;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Shares a server among tokens: it holds each to its rate, lets none crowd out the others, and tells who used what.
 *
 * <p>A request costs one unit, or one for each op of a batch, or one for each 4 KiB that it sends and gets, whichever is most.
 */
public final class TokenShares {
    private static final int BYTES_A_UNIT = 4 << 10;
    private static final int CLAIMS_AT_ONCE = 16;

    /** A token shares the server for so long after another's call on documents. */
    private static final Duration SHARED_FOR = Duration.ofSeconds(2);

    private static final Duration SERVERS_COUNTED_FOR = Duration.ofMinutes(1);
    private static final Duration SECOND_COUNT_AFTER = Duration.ofMillis(250);

    /** A call waits so long for the catalog, and then goes by the part that this server has. */
    private static final Duration PATIENCE = Duration.ofMillis(500);

    /** Hears of each call on documents once it is answered, and of each refusal. */
    public interface Ledger {
        default void token(String actor, long requests, long bytes, long refused) {}

        default void table(String table, long bytes) {}
    }

    private static final class Account {
        final WorkWindow window;
        final @Nullable RateAllowance allowance;

        /** What its scans and batches have cost lately. The next is taken to cost as much, until it has ended. */
        long usualCost = 1;

        boolean wasAsking;

        /** Its calls wait for this. */
        CompletableFuture<Void> claim = ResourceBudget.GRANTED;

        Account(ProtocolLoop loop, @Nullable Integer rate, int servers) {
            window = new WorkWindow(loop);
            allowance = rate == null ? null : new RateAllowance(rate, servers, loop.nanos());
        }
    }

    private final ProtocolLoop loop;
    private final Ledger ledger;
    private final SiteRates site;

    /** By actor, the least recently used first. */
    private final Map<String, Account> accounts = new LinkedHashMap<>(16, 0.75f, true);

    private @Nullable Account lastCaller;
    private long lastCallAt;
    private long sharedUntil;
    private int servers = 1;
    private long countedAt;
    private @Nullable CompletableFuture<Void> firstCount;

    public TokenShares(ProtocolLoop loop, Ledger ledger) {
        this(loop, ledger, SiteRates.ALONE);
    }

    public TokenShares(ProtocolLoop loop, Ledger ledger, SiteRates site) {
        this.loop = loop;
        this.ledger = ledger;
        this.site = site;
        this.sharedUntil = loop.nanos();
    }

    /** Like {@link #admit}, but a token that has run out of this server's part is not refused before its site has been asked for more. */
    CompletableFuture<Use> enter(Grant grant, Route.Lane lane) {
        return (grant.rate() == null ? ResourceBudget.GRANTED : countServers()).thenCompose(counted -> {
            Account account = accountOf(grant);
            claimIfShort(grant.actor(), account);
            return account.claim.thenApply(claimed -> admit(grant, lane));
        });
    }

    private void claimIfShort(String actor, Account account) {
        RateAllowance allowance = account.allowance;
        if (allowance != null && allowance.beginClaim(loop.nanos())) {
            account.claim = patiently(claim(actor, allowance));
            // The first servers that a flood reaches find no other claim.
            loop.after(SECOND_COUNT_AFTER, () -> {
                if (allowance.isHalfSpent(loop.nanos())) {
                    Async.detach(claim(actor, allowance));
                }
            });
        }
    }

    private CompletableFuture<Void> claim(String actor, RateAllowance allowance) {
        return site.claim(actor).thenAccept(claims -> allowance.shareWith(claims, loop.nanos()));
    }

    /** Only the first count is waited for. */
    private CompletableFuture<Void> countServers() {
        if (firstCount == null || loop.nanos() - countedAt > SERVERS_COUNTED_FOR.toNanos()) {
            countedAt = loop.nanos();
            CompletableFuture<Void> count = patiently(site.servers().thenAccept(all -> servers = all));
            firstCount = firstCount == null ? count : firstCount;
        }
        return firstCount;
    }

    private CompletableFuture<Void> patiently(CompletableFuture<Void> call) {
        return Async.bestEffort(call).applyToEither(Async.sleep(loop, PATIENCE), ended -> null);
    }

    /** Refuses a token that is over its rate. */
    Use admit(Grant grant, Route.Lane lane) {
        Account account = accountOf(grant);
        long guess = lane == Route.Lane.MANY_DOCUMENTS ? account.usualCost : 1;
        long wait = charge(account, guess);
        if (wait > 0) {
            ledger.token(grant.actor(), 0, 0, 1);
            throw overRate(grant, wait);
        }
        return new Use(grant, account, lane, guess);
    }

    /** Gives 0, or takes nothing and gives the seconds to wait. */
    private long charge(Account account, long cost) {
        if (account.allowance == null) {
            return 0;
        }
        long wait = account.allowance.secondsToWait(loop.nanos());
        if (wait == 0) {
            account.allowance.spend(cost);
        }
        return wait;
    }

    private static Problem overRate(Grant grant, long wait) {
        return new Problem(
                        429,
                        "rate-limited",
                        "this token is over its %d requests a second: send it again in %d s"
                                .formatted(grant.rate(), wait))
                .retryAfter(wait);
    }

    private Account accountOf(Grant grant) {
        Account account = accounts.get(grant.actor());
        if (account == null) {
            if (accounts.size() > Tokens.MOST) {
                accounts.remove(accounts.keySet().iterator().next());
            }
            account = new Account(loop, grant.rate(), servers);
            accounts.put(grant.actor(), account);
        }
        return account;
    }

    /** Tells what the tokens with a rate have asked of this server, if any has, and takes its part of each rate. */
    public CompletableFuture<Void> settleRates() {
        Map<String, RateDivision.Demand> demands = new TreeMap<>();
        Map<String, RateAllowance> allowances = new HashMap<>();
        accounts.forEach((actor, account) -> {
            if (account.allowance != null) {
                RateDivision.Demand demand = account.allowance.takeDemand(loop.nanos());
                if (demand.perSecond() > 0 || account.wasAsking) {
                    demands.put(actor, demand);
                    allowances.put(actor, account.allowance);
                }
                account.wasAsking = demand.perSecond() > 0;
            }
        });
        return demands.isEmpty()
                ? Async.done()
                : site.exchange(demands)
                        .thenCompose(caps -> Async.forEach(List.copyOf(demands.entrySet()), CLAIMS_AT_ONCE, it -> {
                            RateAllowance allowance = requireNonNull(allowances.get(it.getKey()));
                            return allowance.settle(
                                            caps.get(it.getKey()), it.getValue().perSecond(), servers, loop.nanos())
                                    ? claim(it.getKey(), allowance)
                                    : Async.done();
                        }));
    }

    private boolean sharesServer(Account caller) {
        long now = loop.nanos();
        if (lastCaller != null && !caller.equals(lastCaller)) {
            sharedUntil = lastCallAt + SHARED_FOR.toNanos();
        }
        lastCaller = caller;
        lastCallAt = now;
        return now - sharedUntil < 0;
    }

    /** One request that was admitted. */
    final class Use {
        private final Grant grant;
        private final Account account;
        private final Route.Lane lane;
        private long guess;
        private WorkWindow.@Nullable Turn turn;
        private long ops;
        private boolean wasOverRate;

        private Use(Grant grant, Account account, Route.Lane lane, long guess) {
            this.grant = grant;
            this.account = account;
            this.lane = lane;
            this.guess = guess;
        }

        CompletableFuture<Void> awaitTurn() {
            if (!isOnDocuments()) {
                return ResourceBudget.GRANTED;
            }
            turn = account.window.enter(guess, sharesServer(account));
            return turn.due();
        }

        /**
         * Admits a scan or a batch again as its work begins. Those that came in beside it on a low guess may have left a debt by now.
         *
         * @param leastCost as far as it is known
         */
        void confirm(long leastCost) {
            if (lane == Route.Lane.MANY_DOCUMENTS && account.allowance != null) {
                long cost = Math.max(guess, leastCost);
                account.allowance.spend(-guess);
                claimIfShort(grant.actor(), account);
                // It cannot wait here, so it borrows on the claim.
                boolean borrows = !account.claim.isDone() && account.allowance.couldHaveMore();
                account.allowance.spend(borrows ? cost : 0);
                long wait = borrows ? 0 : charge(account, cost);
                wasOverRate = wait > 0;
                guess = wasOverRate ? 0 : cost;
                if (wasOverRate) {
                    throw overRate(grant, wait);
                }
            }
        }

        boolean wasOverRate() {
            return wasOverRate;
        }

        /** @param table null unless the op has shown that it exists */
        void countOp(@Nullable String table, long bytes) {
            ops++;
            if (table != null) {
                ledger.table(table, bytes);
            }
        }

        /** @param table the path's, or null */
        void end(int status, @Nullable String table, long bytes) {
            if (turn != null) {
                turn.end();
            }
            boolean wasRefused = status == 429;
            long requests = wasRefused ? 0 : Math.max(1, ops);
            long cost = wasRefused ? 0 : Math.max(requests, bytes / BYTES_A_UNIT);
            if (account.allowance != null) {
                account.allowance.spend(cost - guess);
            }
            if (lane == Route.Lane.MANY_DOCUMENTS && status == 200) {
                account.usualCost = (account.usualCost + cost) / 2;
            }
            if (isOnDocuments()) {
                ledger.token(grant.actor(), requests, wasRefused ? 0 : bytes, wasRefused ? 1 : 0);
                if (table != null && status == 200) {
                    ledger.table(table, bytes);
                }
            }
        }

        private boolean isOnDocuments() {
            return lane != Route.Lane.CONTROL && lane != Route.Lane.LISTING;
        }
    }
}
