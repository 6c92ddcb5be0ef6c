package dev.decant.client;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.decant.client.DecantException.Refused;
import dev.decant.client.Request.Effect;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Makes all tries of a put or delete one write. It first reserves a version, which changes nothing, and then sends that
 * with every try. Without one, a try that was given up could get a later version than the caller's next write.
 */
record Writes(Transport transport) {
    private record Written(String version) {}

    private record Reserved(
            int status,
            String code,
            String detail,
            @Nullable String reservation) {}

    private record Reservations(List<Reserved> results) {}

    private record Ops(List<Op> ops) {}

    private record Results(List<Op.Result> results) {}

    /** Gives the version. */
    Call<String> single(Request reserve, Request write) {
        Call<Written> reserved = transport
                .call(reserve.with(Effect.NONE), Reserved.class)
                .flatMap(it -> transport.call(
                        write.query("reservation", requireNonNull(it.reservation()))
                                .with(Effect.RESERVED),
                        Written.class));
        return orElseOnce(reserved, transport.call(write.with(Effect.UNREPEATABLE), Written.class))
                .map(Written::version);
    }

    Call<List<Op.Result>> batch(List<Op> ops) {
        if (ops.stream().noneMatch(Op::isPutOrDelete)) {
            return send(ops, Effect.REPEATABLE);
        }
        if (ops.stream().noneMatch(Op::lacksReservation)) {
            return send(ops, Effect.RESERVED);
        }
        refuseWritesAfterRestores(ops);
        List<Op> reserves =
                ops.stream().filter(Op::lacksReservation).map(Op::toReserve).toList();
        Call<List<Op.Result>> reserved = transport
                .call(request(reserves, Effect.NONE), Reservations.class)
                .flatMap(it -> sendReserved(ops, it.results().iterator()));
        boolean isRetry = ops.stream().anyMatch(op -> op.reservation() != null);
        return isRetry ? reserved : orElseOnce(reserved, send(ops, Effect.UNREPEATABLE));
    }

    /** What a server says that is of a release without reservations. */
    static boolean isUnknownToServer(Refused refusal) {
        return refusal.code().equals("unknown-path") || refusal.code().equals("invalid-query");
    }

    /** A refusal shows that no try has arrived, so the write may still go without a reservation. */
    private <T> Call<T> orElseOnce(Call<T> reserved, Call<T> once) {
        return !transport.retries()
                ? once
                : () -> reserved.async()
                        .exceptionallyCompose(
                                failure -> failure.getCause() instanceof Refused refusal && isUnknownToServer(refusal)
                                        ? once.async()
                                        : failedFuture(failure));
    }

    /** An op that got no reservation is not sent, and fails as its reservation did. */
    private Call<List<Op.Result>> sendReserved(List<Op> ops, Iterator<Reserved> reservations) {
        List<Op> ready = new ArrayList<>();
        List<Op.Result> results = new ArrayList<>();
        for (Op op : ops) {
            Reserved it = op.lacksReservation() ? reservations.next() : null;
            if (it == null || it.reservation() != null) {
                ready.add(it == null ? op : op.reserved(requireNonNull(it.reservation())));
                results.add(null);
            } else {
                results.add(Op.Result.failed(it.status(), it.code(), it.detail(), op));
            }
        }
        return send(ready, Effect.RESERVED).map(answers -> {
            Iterator<Op.Result> next = answers.iterator();
            return results.stream().map(it -> it == null ? next.next() : it).toList();
        });
    }

    private Call<List<Op.Result>> send(List<Op> ops, Effect effect) {
        return () -> transport.call(request(ops, effect), Results.class).async().thenApply(answer -> {
            List<Op.Result> results = new ArrayList<>();
            for (Op.Result it : answer.results()) {
                Op op = ops.get(results.size());
                boolean mayLandTwice = it.status() >= 500 && op.lacksReservation();
                results.add(
                        it.succeeded()
                                ? it
                                : Op.Result.failed(it.status(), it.code(), it.detail(), mayLandTwice ? null : op));
            }
            return results;
        });
    }

    private static Request request(List<Op> ops, Effect effect) {
        return Request.post("batch")
                .query("reserved", (effect == Effect.RESERVED || effect == Effect.NONE) ? true : null)
                .body(new Ops(ops))
                .with(effect);
    }

    /** The write's version is chosen before the restore is stored, and might not be the greater. */
    private static void refuseWritesAfterRestores(List<Op> ops) {
        Set<List<String>> restored = new HashSet<>();
        for (Op op : ops) {
            List<String> name = Arrays.asList(op.table(), op.key());
            if (op.version() != null) {
                restored.add(name);
            } else if (op.isPutOrDelete() && restored.contains(name)) {
                throw new IllegalArgumentException("write " + op.key() + " in a later batch than its restore");
            }
        }
    }
}
