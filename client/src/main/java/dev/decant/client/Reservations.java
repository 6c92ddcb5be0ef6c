package dev.decant.client;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.decant.client.DecantException.Refused;
import dev.decant.client.Request.Effect;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Takes reservations, each for the digest of its write if the cluster takes those. It changes nothing, so it is free to ask twice. */
record Reservations(Transport transport) {
    record Reserved(
            int status,
            String code,
            String detail,
            @Nullable String reservation) {}

    private record Reserve(
            String op,
            String table,
            @Nullable String tableId,
            @Nullable String key,
            @Nullable String digest) {}

    private record Reserves(List<Reserve> ops) {}

    private record Results(List<Reserved> results) {}

    Call<String> forOne(Request reserve, Supplier<String> digest) {
        Call<String> bare = ask(reserve);
        Call<String> instead = bare.map(reservation -> {
            transport.digests().leaveOutForAWhile();
            return reservation;
        });
        return () -> !transport.digests().areSent()
                ? bare.async()
                : Chain.recover(
                        ask(reserve.query("digest", digest.get())).async(),
                        failure -> failure.getCause() instanceof Refused refused
                                        && WriteDigests.mayBeRefusedBy(refused.status(), refused.code())
                                ? instead.async()
                                : failedFuture(failure));
    }

    private Call<String> ask(Request reserve) {
        return transport.call(reserve.with(Effect.NONE), Reserved.class).map(it -> requireNonNull(it.reservation()));
    }

    /** Gives one answer for each write. */
    Call<List<Reserved>> forEach(List<Op> writes) {
        return () -> !transport.digests().areSent()
                ? ask(writes, false).async()
                : Chain.then(
                        ask(writes, true).async(),
                        answers -> !hasAny(answers)
                                        && answers.stream()
                                                .anyMatch(it -> WriteDigests.mayBeRefusedBy(it.status(), it.code()))
                                ? askWithoutDigests(writes).async()
                                : completedFuture(answers));
    }

    private Call<List<Reserved>> askWithoutDigests(List<Op> writes) {
        return ask(writes, false).map(answers -> {
            if (hasAny(answers)) {
                transport.digests().leaveOutForAWhile();
            }
            return answers;
        });
    }

    private static boolean hasAny(List<Reserved> answers) {
        return answers.stream().anyMatch(it -> it.reservation() != null);
    }

    private Call<List<Reserved>> ask(List<Op> writes, boolean withDigests) {
        List<Reserve> ops = writes.stream()
                .map(it -> new Reserve("reserve", it.table(), it.tableId(), it.key(), withDigests ? it.digest() : null))
                .toList();
        return transport
                .call(
                        Request.post("batch")
                                .query("reserved", true)
                                .body(new Reserves(ops))
                                .with(Effect.NONE),
                        Results.class)
                .map(Results::results);
    }
}
