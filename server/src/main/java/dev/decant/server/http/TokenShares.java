package dev.decant.server.http;

import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.server.access.Grant;
import dev.decant.server.access.Tokens;
import dev.decant.store.call.PermitCalls.Draw;
import dev.decant.store.call.PermitCalls.Drawn;
import dev.decant.store.catalog.PermitCounters;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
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

        Account(ProtocolLoop loop, @Nullable RateAllowance allowance) {
            this.window = new WorkWindow(loop);
            this.allowance = allowance;
        }
    }

    private final ProtocolLoop loop;
    private final Ledger ledger;
    private final Function<Draw, CompletableFuture<Drawn>> counters;

    /** By actor, the least recently used first. */
    private final Map<String, Account> accounts = new LinkedHashMap<>(16, 0.75f, true);

    private @Nullable Account lastCaller;
    private long lastCallAt;
    private long sharedUntil;

    /** For a process that shares its tokens' rates with no other. */
    public TokenShares(ProtocolLoop loop, Ledger ledger) {
        this(loop, ledger, new PermitCounters(loop)::draw);
    }

    /** @param counters the site's, which must not fail */
    public TokenShares(ProtocolLoop loop, Ledger ledger, Function<Draw, CompletableFuture<Drawn>> counters) {
        this.loop = loop;
        this.ledger = ledger;
        this.counters = counters;
        this.sharedUntil = loop.nanos();
    }

    /** Refuses a token that is over its rate. */
    CompletableFuture<Use> enter(Grant grant, Route.Lane lane) {
        Account account = accountOf(grant);
        long guess = lane == Route.Lane.MANY_DOCUMENTS ? account.usualCost : 1;
        Use use = new Use(grant, account, lane, guess);
        if (account.allowance == null) {
            return CompletableFuture.completedFuture(use);
        }
        return account.allowance.take(guess).thenApply(wait -> {
            if (wait > 0) {
                ledger.token(grant.actor(), 0, 0, 1);
                throw overRate(grant, wait);
            }
            return use;
        });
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
            account = new Account(
                    loop, grant.rate() == null ? null : new RateAllowance(loop, counters, grant.actor(), grant.rate()));
            accounts.put(grant.actor(), account);
        }
        return account;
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
        CompletableFuture<Void> confirm(long leastCost) {
            if (lane != Route.Lane.MANY_DOCUMENTS || account.allowance == null) {
                return ResourceBudget.GRANTED;
            }
            long cost = Math.max(guess, leastCost);
            return account.allowance.retake(guess, cost).thenAccept(wait -> {
                wasOverRate = wait > 0;
                guess = wasOverRate ? 0 : cost;
                if (wasOverRate) {
                    throw overRate(grant, wait);
                }
            });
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
