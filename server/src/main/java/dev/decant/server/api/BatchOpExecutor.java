package dev.decant.server.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.decant.protocol.documents.Documents;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.server.http.ApiCall;
import dev.decant.server.http.Problem;
import dev.decant.server.http.Reply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Runs a batch in rounds. A round's ops are on different keys and start together, so that they share calls and
 * statements; the next round starts when it has ended, so that ops on one key apply in order.
 *
 * <p>A batch of gets may ask for a gigabyte. So the answer leaves in parts, at the pace at which the client reads, and
 * a document that there was no room to keep is read again when its turn comes.
 */
final class BatchOpExecutor {
    private static final int OPS = 512;
    private static final int FIRST_GETS = 16;
    private static final int FEWEST_GETS = 4;
    private static final int ROUND_BYTES = 2 << 20;
    private static final int PART_BYTES = 256 << 10;
    private static final Duration LONGEST = Duration.ofMinutes(2);
    private static final Problem TOO_LATE =
            new Problem(429, "overloaded", "the batch took too long, so this op was not tried: send it again");

    /** @param rest writes the fields that follow the status */
    private record Result(int status, Consumer<DocumentJsonWriter> rest) {}

    private static final Result READ_AGAIN = new Result(0, answer -> {});

    private record Name(String table, Key key) {}

    private final ProtocolLoop loop;
    private final Documents documents;
    private final DocumentWrites writes;
    private final ApiCall call;
    private final List<BatchOp> ops;
    private final long began;
    private final DocumentJsonWriter answer = new DocumentJsonWriter().add("{\"results\":[");
    private final CompletableFuture<Reply> reply = new CompletableFuture<>();
    private final List<CompletableFuture<Result>> results = new ArrayList<>();
    private final Map<Name, AtomicLong> latestMicros = new HashMap<>();

    /** The keys of the writes that have failed, and may yet take effect. */
    private final Set<Name> unsettled = new HashSet<>();

    private int written;
    private int gets = FIRST_GETS;
    private long bytesRead;

    BatchOpExecutor(ProtocolLoop loop, DocumentWrites writes, ApiCall call, List<BatchOp> ops) {
        this.loop = loop;
        this.documents = writes.documents();
        this.writes = writes;
        this.call = call;
        this.ops = ops;
        this.began = loop.nanos();
    }

    CompletableFuture<Reply> run() {
        proceed();
        return reply;
    }

    private void proceed() {
        while (written < results.size() && answer.size() < PART_BYTES) {
            Result result = results.get(written).join();
            if (result.equals(READ_AGAIN)) {
                results.set(written, start(ops.get(written), true));
                proceedAfter(results.get(written));
                return;
            }
            int before = answer.size();
            result.rest().accept(answer.add((written == 0 ? "{\"status\":" : ",{\"status\":") + result.status() + ","));
            answer.add("}");
            BatchOp op = ops.get(written);
            call.countOp(
                    result.status(),
                    result.status() == 200 ? op.table().name() : null,
                    (long) op.bytes() + answer.size() - before);
            results.set(written++, null);
        }
        if (written == ops.size()) {
            reply.complete(Reply.ok(answer.add("]}").take()));
        } else if (answer.size() >= PART_BYTES) {
            proceedAfter(call.sendPart(answer.take()));
        } else {
            proceedAfter(startRound());
        }
    }

    /** Always by way of the loop, so that a thousand steps that are done at once do not nest. */
    private void proceedAfter(CompletableFuture<?> step) {
        step.thenRunAsync(this::proceed, loop).exceptionally(failure -> {
            reply.completeExceptionally(failure);
            return null;
        });
    }

    private CompletableFuture<Void> startRound() {
        if (bytesRead > 0) {
            gets = (int)
                    Math.max(FEWEST_GETS, Math.min(Math.min(OPS, 4L * gets), gets * (ROUND_BYTES / 2L) / bytesRead));
        }
        bytesRead = 0;
        call.letGo();
        Set<Name> names = new HashSet<>();
        int getsLeft = gets;
        int bytesLeft = ROUND_BYTES;
        while (results.size() < ops.size() && names.size() < OPS && getsLeft > 0 && bytesLeft > 0) {
            BatchOp op = ops.get(results.size());
            if (op.problem() == null && !names.add(new Name(op.table().name(), op.key()))) {
                break;
            }
            getsLeft -= op.kind() == BatchOp.Kind.GET ? 1 : 0;
            bytesLeft -= op.bytes();
            results.add(start(op, false));
        }
        return CompletableFuture.allOf(results.subList(written, results.size()).toArray(CompletableFuture[]::new));
    }

    private CompletableFuture<Result> start(BatchOp op, boolean itsTurn) {
        if (op.problem() != null || loop.nanos() - began > LONGEST.toNanos()) {
            return completedFuture(failed(op.problem() != null ? op.problem() : TOO_LATE));
        }
        return call.confirmToken()
                .thenCompose(valid -> switch (op.kind()) {
                    case GET -> get(op).thenApply(row -> read(row, itsTurn));
                    case PUT, PATCH, DELETE -> write(op);
                    case RESTORE -> noting(op, op.restore().store(writes, op.table(), op.key()));
                    case RESERVE -> reserve(op);
                })
                // A get may have waited in vain behind the others of a round that turned out far too large.
                .exceptionally(failure -> op.kind() == BatchOp.Kind.GET && !itsTurn && isOverfull()
                        ? READ_AGAIN
                        : failed(call.problemOf(failure)));
    }

    /** All of a batch's gets together wait no longer than one would. */
    private CompletableFuture<Optional<Row>> get(BatchOp op) {
        if (op.atLeast() == null) {
            return documents.get(op.table(), op.key());
        }
        Duration left = Duration.ofNanos(Math.max(0, InputValidation.USUAL_WAIT.toNanos() - (loop.nanos() - began)));
        return documents.getAtLeast(op.table(), op.key(), op.atLeast(), left, call.caller()::isConnected);
    }

    private CompletableFuture<Result> write(BatchOp op) {
        if (!op.write().isPlain() && unsettled.contains(new Name(op.table().name(), op.key()))) {
            throw new Unavailable("an earlier write of this key in the batch, which might land after this one");
        }
        return noting(
                op,
                writes.write(op.table(), op.key(), op.write(), op.reservation(), call.caller(), latestMicrosOf(op)));
    }

    private CompletableFuture<Result> noting(BatchOp op, CompletableFuture<String> write) {
        return write.whenComplete((version, failure) -> {
                    if (failure != null && Problem.of(failure).status() >= 500) {
                        unsettled.add(new Name(op.table().name(), op.key()));
                    }
                })
                .thenApply(BatchOpExecutor::stored);
    }

    /** Above the batch's earlier reservations for the key, so that their writes apply in order. */
    private CompletableFuture<Result> reserve(BatchOp op) {
        AtomicLong latest = latestMicrosOf(op);
        return documents
                .reserve(op.table(), op.key(), latest.get())
                .thenCompose(reservation -> {
                    latest.set(reservation.version().micros());
                    return writes.sign(reservation);
                })
                .thenApply(text -> new Result(
                        200, json -> json.add("\"reservation\":\"").add(text).add("\"")));
    }

    private AtomicLong latestMicrosOf(BatchOp op) {
        return latestMicros.computeIfAbsent(new Name(op.table().name(), op.key()), name -> new AtomicLong());
    }

    private Result read(Optional<Row> found, boolean itsTurn) {
        if (found.isEmpty()) {
            return failed(DocumentRoutes.NOT_FOUND);
        }
        Row row = found.get();
        bytesRead += row.bytes();
        if (!itsTurn && (isOverfull() || !call.tryHold(row.bytes()))) {
            return READ_AGAIN;
        }
        return new Result(200, json -> json.addVersionAndDocument(row));
    }

    private boolean isOverfull() {
        return bytesRead > 2 * ROUND_BYTES;
    }

    private static Result stored(String version) {
        return new Result(200, json -> json.addVersion(version));
    }

    private static Result failed(Problem problem) {
        return new Result(
                problem.status(),
                json -> json.add("\"code\":")
                        .addText(problem.code())
                        .add(",\"detail\":")
                        .addText(problem.getMessage()));
    }
}
