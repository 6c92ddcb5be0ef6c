package dev.decant.client;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.decant.client.DecantException.Refused;
import dev.decant.client.DecantException.Unanswered;
import dev.decant.client.Request.Effect;
import dev.decant.client.Reservations.Reserved;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Makes all tries of a put, patch or delete one write. It first reserves a version, which changes nothing, and then sends that
 * with every try. Without one, a try that was given up could get a later version than the caller's next write.
 */
record Writes(Transport transport) {
    private record Written(String version) {}

    private record Ops(List<Op> ops) {}

    private record Results(List<Op.Result> results) {}

    /** Gives the version. */
    Call<String> single(Request reserve, Request write, Supplier<String> digest) {
        Call<Written> reserved = new Reservations(transport)
                .forOne(reserve, digest)
                .flatMap(it -> transport.call(write.query("reservation", it).with(Effect.RESERVED), Written.class));
        return orElseOnce(
                        reservingAgain(reserved, transport.attempts()),
                        transport.call(write.with(Effect.UNREPEATABLE), Written.class))
                .map(Written::version);
    }

    /** A patch or a conditional write may come between a plain write's halves. A refusal says that no try has taken effect. */
    private static <T> Call<T> reservingAgain(Call<T> halves, int attempts) {
        return () -> Chain.recover(halves.async(), failure -> {
            Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
            return attempts > 1 && cause instanceof Refused refusal && Refused.isOfReservation(refusal.code())
                    ? reservingAgain(halves, attempts - 1).async()
                    : CompletableFuture.failedFuture(cause);
        });
    }

    Call<List<Op.Result>> batch(List<Op> ops) {
        return inStages(ops).map(results -> withoutOvertakenRetries(ops, results));
    }

    /** A write that is sent again without a reservation gets a new version, which would undo the later writes of its key. So does a round. */
    private static List<Op.Result> withoutOvertakenRetries(List<Op> ops, List<Op.Result> results) {
        List<Op.Result> safe = new ArrayList<>(results);
        Set<List<String>> writtenLater = new HashSet<>();
        Set<List<String>> storedLater = new HashSet<>();
        for (int i = results.size() - 1; i >= 0; i--) {
            Op op = ops.get(i);
            Op.Result it = results.get(i);
            Op retry = it.retry();
            boolean isNew = retry != null && retry.lacksReservation();
            boolean isRound = retry != null && op.isWrite() && !op.isPlainWrite();
            if ((isNew && writtenLater.contains(nameOf(op))) || (isRound && storedLater.contains(nameOf(op)))) {
                safe.set(i, it.withRetry(null));
            } else if (!isNew && op.isWrite() && (it.succeeded() || isWorthARetry(it.status()))) {
                writtenLater.add(nameOf(op));
            }
            if (op.isWrite() && it.succeeded()) {
                storedLater.add(nameOf(op));
            }
        }
        return List.copyOf(safe);
    }

    private Call<List<Op.Result>> inStages(List<Op> ops) {
        List<List<Integer>> stages = stagesOf(ops);
        if (stages.size() < 2 || !(transport.retries() || isRetry(ops))) {
            return together(ops);
        }
        return () -> {
            Op.Result[] results = new Op.Result[ops.size()];
            Set<List<String>> unsettled = new HashSet<>();
            CompletableFuture<Void> done = run(stages.get(0), ops, results, unsettled);
            for (List<Integer> stage : stages.subList(1, stages.size())) {
                done = Chain.then(
                        done, earlier -> Chain.recover(run(stage, ops, results, unsettled), Writes::failAfterAPart));
            }
            return Chain.then(done, all -> completedFuture(List.of(results)));
        };
    }

    /**
     * The ops' positions, by the requests that they go in. A write that was reserved before a get, restore, patch or condition of its key
     * might not go above the version that this finds or leaves, so it waits for the next stage. So does any write that
     * follows a get, or in a repeat of their request the get would find it.
     */
    private static List<List<Integer>> stagesOf(List<Op> ops) {
        record Latest(int stage, Op op) {}
        Map<List<String>, Latest> byKey = new HashMap<>();
        List<List<Integer>> stages = new ArrayList<>();
        for (int i = 0; i < ops.size(); i++) {
            Op op = ops.get(i);
            List<String> name = nameOf(op);
            Latest latest = byKey.getOrDefault(name, new Latest(0, op));
            boolean waits = (op.lacksReservation() && !latest.op().lacksReservation())
                    || (!op.isGet() && latest.op().isGet())
                    || (op.lacksReservation()
                            && op.isPlainWrite()
                            && !latest.op().isPlainWrite());
            int stage = latest.stage() + (waits ? 1 : 0);
            byKey.put(name, new Latest(stage, op));
            if (stage == stages.size()) {
                stages.add(new ArrayList<>());
            }
            stages.get(stage).add(i);
        }
        return stages;
    }

    private static List<String> nameOf(Op op) {
        return Arrays.asList(op.table(), op.key());
    }

    /**
     * @param unsettled the keys of earlier stages' writes that may yet land, or be sent again. A new reservation might go
     *     below theirs, so a write that needs one is not sent
     */
    private CompletableFuture<Void> run(
            List<Integer> stage, List<Op> ops, Op.Result[] results, Set<List<String>> unsettled) {
        List<Integer> sent = new ArrayList<>();
        for (int position : stage) {
            Op op = ops.get(position);
            if (op.lacksReservation() && unsettled.contains(nameOf(op))) {
                results[position] = heldBack(op);
            } else {
                sent.add(position);
            }
        }
        if (sent.isEmpty()) {
            return completedFuture(null);
        }
        return Chain.then(together(sent.stream().map(ops::get).toList()).async(), answers -> {
            for (int i = 0; i < sent.size(); i++) {
                Op op = ops.get(sent.get(i));
                Op.Result answer = answers.get(i);
                results[sent.get(i)] = answer;
                if (!op.isGet() && isWorthARetry(answer.status())) {
                    unsettled.add(nameOf(op));
                }
            }
            return completedFuture(null);
        });
    }

    private static boolean isWorthARetry(int status) {
        return status == 429 || status >= 500;
    }

    private static Op.Result heldBack(Op op) {
        return Op.Result.failed(503, "unavailable", "not sent, as an earlier write of its key failed", op);
    }

    private Call<List<Op.Result>> together(List<Op> ops) {
        if (ops.stream().noneMatch(Op::isWrite)) {
            return send(ops, Effect.REPEATABLE);
        }
        if (ops.stream().noneMatch(Op::lacksReservation)) {
            return send(ops, Effect.RESERVED);
        }
        Call<List<Op.Result>> reserved = reserveAndSend(ops, transport.attempts());
        return isRetry(ops) ? reserved : orElseOnce(reserved, send(ops, Effect.UNREPEATABLE));
    }

    private Call<List<Op.Result>> reserveAndSend(List<Op> ops, int attempts) {
        return new Reservations(transport)
                .forEach(ops.stream().filter(Op::lacksReservation).toList())
                .flatMap(it -> sendReserved(ops, it.iterator()))
                .flatMap(results ->
                        () -> attempts > 1 ? reserveAgain(ops, results, attempts - 1) : completedFuture(results));
    }

    /** Only the last op of its key, as any other would now come after those that follow it. */
    private CompletableFuture<List<Op.Result>> reserveAgain(List<Op> ops, List<Op.Result> results, int attempts) {
        Map<List<String>, Integer> last = new HashMap<>();
        IntStream.range(0, ops.size()).forEach(i -> last.put(nameOf(ops.get(i)), i));
        List<Integer> again = last.values().stream()
                .filter(i -> ops.get(i).lacksReservation()
                        && ops.get(i).isPlainWrite()
                        && Refused.isOfReservation(results.get(i).code()))
                .sorted()
                .toList();
        if (again.isEmpty()) {
            return completedFuture(results);
        }
        CompletableFuture<List<Op.Result>> sent = Chain.recover(
                reserveAndSend(again.stream().map(ops::get).toList(), attempts).async(), Writes::failAfterAPart);
        return Chain.then(sent, answers -> {
            List<Op.Result> all = new ArrayList<>(results);
            IntStream.range(0, again.size()).forEach(i -> all.set(again.get(i), answers.get(i)));
            return completedFuture(all);
        });
    }

    private static <T> CompletableFuture<T> failAfterAPart(Throwable failure) {
        Throwable cause = requireNonNullElse(failure.getCause(), failure);
        throw new Unanswered("a part of the batch was done, and then: " + cause.getMessage(), true, cause);
    }

    /** Beside a write that has a reservation, every other needs one. */
    private static boolean isRetry(List<Op> ops) {
        return ops.stream().anyMatch(op -> op.reservation() != null);
    }

    /** A write that is tried only once needs no reservation. */
    private <T> Call<T> orElseOnce(Call<T> reserved, Call<T> once) {
        return transport.retries() ? reserved : once;
    }

    /**
     * An op that got no reservation is not sent, and fails as its reservation did. Sent again, it would be reserved above the
     * later writes of its key, so those wait for it.
     */
    private Call<List<Op.Result>> sendReserved(List<Op> ops, Iterator<Reserved> reservations) {
        List<Op> ready = new ArrayList<>();
        List<Op.Result> results = new ArrayList<>();
        Set<List<String>> unreserved = new HashSet<>();
        for (Op op : ops) {
            Reserved it = op.lacksReservation() ? reservations.next() : null;
            if (it != null && it.reservation() != null && unreserved.contains(nameOf(op))) {
                results.add(heldBack(op));
            } else if (it == null || it.reservation() != null) {
                ready.add(it == null ? op : op.reserved(requireNonNull(it.reservation())));
                results.add(null);
            } else {
                results.add(Op.Result.failed(it.status(), it.code(), it.detail(), op));
                if (isWorthARetry(it.status())) {
                    unreserved.add(nameOf(op));
                }
            }
        }
        return send(ready, Effect.RESERVED).map(answers -> {
            Iterator<Op.Result> next = answers.iterator();
            return results.stream().map(it -> it == null ? next.next() : it).toList();
        });
    }

    private Call<List<Op.Result>> send(List<Op> ops, Effect effect) {
        return transport.deliver(request(ops, effect)).map(answer -> {
            List<Op.Result> results = new ArrayList<>();
            for (Op.Result it :
                    Json.read(answer.response().body(), Results.class).results()) {
                results.add(it.succeeded() ? it : failure(ops.get(results.size()), it, answer.isRepeat()));
            }
            return results;
        });
    }

    /** A refusal promises that nothing changed, which an earlier try of the batch may have made untrue. */
    private static Op.Result failure(Op op, Op.Result answer, boolean isRepeat) {
        if (isRepeat && answer.status() < 500 && !op.isGet() && !DecantException.Refused.isRuling(answer.code())) {
            return Op.Result.failed(503, "unavailable", "one try went unanswered, and then: " + answer.detail(), op);
        }
        boolean mayLandTwice = answer.status() >= 500 && op.lacksReservation();
        return answer.withRetry(mayLandTwice ? null : op);
    }

    private static Request request(List<Op> ops, Effect effect) {
        return Request.post("batch")
                .query("reserved", effect == Effect.RESERVED ? true : null)
                .query("oversize", ops.stream().anyMatch(Op::needsOversizeBatch) ? true : null)
                .body(new Ops(ops))
                .with(effect);
    }
}
