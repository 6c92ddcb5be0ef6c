package dev.decant.store.transfer;

import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.Answer;
import dev.decant.store.call.Call;
import dev.decant.store.format.Holder;
import dev.decant.store.port.Network;
import dev.decant.store.port.StoreLimits;
import dev.decant.store.quorum.PatientCalls;
import dev.decant.store.transfer.TransferCalls.Await;
import dev.decant.store.transfer.TransferCalls.Outcome;
import dev.decant.store.transfer.TransferCalls.Pace;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Calls for work that may wait for a budget or a hold, for any time. The callee answers soon, with a ticket if it is not done,
 * and the caller asks again. So either side notices within seconds that the other is gone, and no timeout has to guess how long
 * the work takes. A ticket belongs to one run of the callee.
 */
public record Errands(PatientCalls calls, StoreLimits limits) {
    public <Q extends Record> CompletableFuture<Outcome> run(
            Holder at, Call<Q, Outcome> call, Q request, BooleanSupplier wanted) {
        return run(at, call, request, wanted, Optional::empty);
    }

    /** @param pace is told to the callee each time that it is asked again, which is about once a second */
    public <Q extends Record> CompletableFuture<Outcome> run(
            Holder at, Call<Q, Outcome> call, Q request, BooleanSupplier wanted, Supplier<Optional<Pace>> pace) {
        return begin(at, call, request).thenCompose(first -> await(at, first, wanted, pace));
    }

    <Q extends Record> CompletableFuture<Outcome> begin(Holder at, Call<Q, Outcome> call, Q request) {
        return calls.call(
                        at,
                        call,
                        request,
                        call.lane() == Network.Lane.BULK ? bulkTimeout(limits) : limits.callTimeout())
                .thenApply(Answer::body);
    }

    CompletableFuture<Outcome> await(Holder at, Outcome first, BooleanSupplier wanted) {
        return await(at, first, wanted, Optional::empty);
    }

    private CompletableFuture<Outcome> await(
            Holder at, Outcome first, BooleanSupplier wanted, Supplier<Optional<Pace>> pace) {
        Outcome[] last = {first};
        return Async.repeatWhile(() -> last[0].ticket() != 0, () -> {
                    requireWanted(wanted);
                    return calls.call(
                                    at,
                                    TransferCalls.AWAIT,
                                    new Await(
                                            last[0].ticket(), calls.slackFor(at).toMillis(), pace.get()),
                                    limits.callTimeout())
                            .thenAccept(answer -> last[0] = answer.body());
                })
                .thenApply(ended -> last[0]);
    }

    /** A piece may queue behind others on its way. */
    static Duration bulkTimeout(StoreLimits limits) {
        return limits.callTimeout().multipliedBy(3);
    }

    public static void requireWanted(BooleanSupplier wanted) {
        if (!wanted.getAsBoolean()) {
            throw new Unavailable("the work is no longer wanted");
        }
    }
}
