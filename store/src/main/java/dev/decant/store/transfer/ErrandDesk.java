package dev.decant.store.transfer;

import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.Call;
import dev.decant.store.port.StoreLimits;
import dev.decant.store.replica.LocalReplica;
import dev.decant.store.transfer.TransferCalls.Outcome;
import dev.decant.store.transfer.TransferCalls.Pace;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;

/** The callee's side of {@link Errands}, for one run of a replica. */
final class ErrandDesk {
    private static final int MOST_OPEN = 4096;

    /** What the caller has last said of the work. */
    interface Caller {
        /** Whether anybody still asks about it. */
        boolean isWanted();

        Optional<Pace> pace();
    }

    private final class Errand implements Caller {
        final String site;
        Optional<Pace> pace = Optional.empty();
        CompletableFuture<Outcome> outcome = new CompletableFuture<>();
        CompletableFuture<Void> waiter = Async.done();
        long askedAt = loop.nanos();

        Errand(String site) {
            this.site = site;
        }

        Duration patience() {
            return patience.plusMillis(slackMillis.getOrDefault(site, 0L));
        }

        @Override
        public Optional<Pace> pace() {
            return pace;
        }

        @Override
        public boolean isWanted() {
            return run.isOpen() && loop.nanos() - askedAt < patience().toNanos();
        }
    }

    private final LocalReplica run;
    private final ProtocolLoop loop;
    private final Duration answerWithin;
    private final Duration patience;
    private final Map<Long, Errand> open = new HashMap<>();

    /** What each site's callers last said of their lag. */
    private final Map<String, Long> slackMillis = new HashMap<>();

    ErrandDesk(LocalReplica run, ProtocolLoop loop, StoreLimits limits) {
        this.run = run;
        this.loop = loop;
        this.answerWithin = limits.callTimeout().dividedBy(5);
        this.patience = limits.callTimeout().multipliedBy(2);
        run.handlers().on(TransferCalls.AWAIT, (site, await) -> {
            slackMillis.put(site, await.slackMillis());
            return await(await.ticket(), await.pace());
        });
    }

    /** @param work is told whether anybody still asks about it */
    <Q extends Record> void on(Call<Q, Outcome> call, BiFunction<Q, BooleanSupplier, CompletableFuture<Outcome>> work) {
        onPaced(call, (request, caller) -> work.apply(request, caller::isWanted));
    }

    /** For work whose pace the caller may change. */
    <Q extends Record> void onPaced(Call<Q, Outcome> call, BiFunction<Q, Caller, CompletableFuture<Outcome>> work) {
        run.handlers().on(call, (site, request) -> {
            if (open.size() >= MOST_OPEN) {
                throw new Unavailable("it has too much work for moves under way");
            }
            long ticket = loop.random().nextLong() | 1;
            Errand errand = new Errand(site);
            open.put(ticket, errand);
            errand.outcome = Async.call(() -> work.apply(request, errand));
            Async.whenEnded(errand.outcome, (outcome, failure) -> {
                errand.waiter.complete(null);
                loop.after(errand.patience(), () -> open.remove(ticket));
            });
            return await(ticket, Optional.empty());
        });
    }

    private CompletableFuture<Outcome> await(long ticket, Optional<Pace> pace) {
        Errand errand = open.get(ticket);
        if (errand == null) {
            throw new Unavailable("it has started anew, or given the work up");
        }
        errand.askedAt = loop.nanos();
        errand.pace = pace;
        errand.waiter = errand.outcome.isDone() ? Async.done() : Async.sleep(loop, answerWithin);
        return errand.waiter.thenCompose(woken -> {
            if (!errand.outcome.isDone()) {
                return CompletableFuture.completedFuture(new Outcome(ticket, 0, 0, 0));
            }
            open.remove(ticket);
            return errand.outcome;
        });
    }
}
