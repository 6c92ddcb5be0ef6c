package dev.decant.server.http;

import static java.util.Objects.requireNonNull;

import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.support.Async;
import dev.decant.server.access.Grant;
import dev.decant.server.access.RateDivision;
import dev.decant.server.access.Tokens;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Shares a server among tokens: it holds each to its rate, lets none crowd out the others, and tells who used what.
 *
 * <p>A request costs one unit, or one for each op of a batch, or one for each 4 KiB that it sends and gets, whichever is most.
 */
public final class TokenShares {
    private static final int BYTES_A_UNIT = 4 << 10;

    /** A token shares the server for so long after another's call on documents. */
    private static final Duration SHARED_FOR = Duration.ofSeconds(2);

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

        Account(ProtocolLoop loop, @Nullable Integer rate) {
            window = new WorkWindow(loop);
            allowance = rate == null ? null : new RateAllowance(rate, loop.nanos());
        }
    }

    private final ProtocolLoop loop;
    private final Ledger ledger;

    /** By actor, the least recently used first. */
    private final Map<String, Account> accounts = new LinkedHashMap<>(16, 0.75f, true);

    private @Nullable Account lastCaller;
    private long lastCallAt;
    private long sharedUntil;

    public TokenShares(ProtocolLoop loop, Ledger ledger) {
        this.loop = loop;
        this.ledger = ledger;
        this.sharedUntil = loop.nanos();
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
            account = new Account(loop, grant.rate());
            accounts.put(grant.actor(), account);
        }
        return account;
    }

    /** Tells what the tokens with a rate have asked of this server, if any has, and takes its part of each rate. */
    public CompletableFuture<Void> settleRates(
            Function<Map<String, RateDivision.Demand>, CompletableFuture<Map<String, Double>>> site) {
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
                : site.apply(demands)
                        .thenAccept(caps -> allowances.forEach((actor, allowance) -> allowance.capAt(
                                requireNonNull(demands.get(actor)).perSecond() > 0 ? caps.get(actor) : null,
                                loop.nanos())));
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
                long wait = charge(account, cost);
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
