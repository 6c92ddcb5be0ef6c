package dev.decant.cli.verb;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.delayedExecutor;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.decant.cli.file.DocumentSource;
import dev.decant.cli.file.DocumentSource.Line;
import dev.decant.cli.terminal.ExitCode;
import dev.decant.cli.terminal.FailureMessages;
import dev.decant.cli.terminal.Terminal;
import dev.decant.client.DecantClient;
import dev.decant.client.DecantException.Refused;
import dev.decant.client.DecantException.Unanswered;
import dev.decant.client.Document;
import dev.decant.client.Op;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stores documents in batches, several at a time. Where a key comes twice its last line wins: a key always takes the
 * same lane, and a lane has one batch under way.
 */
final class Import {
    private static final int LANES = 4;
    private static final int BATCH_DOCUMENTS = 250;
    private static final int BATCH_CHARACTERS = 1 << 20;
    private static final List<String> NEEDS_A_NEW_RESERVATION =
            Arrays.asList("reservation-overtaken", "reservation-expired");
    private static final int ATTEMPTS = 8;
    private static final int TOO_MANY = 429;

    /** A 429 only paces an import, and uses up no attempt, unless no lane has got any further for so long. */
    private static final Duration LONGEST_STANDSTILL = Duration.ofMinutes(10);

    private static final long PACED_MILLIS = 1_000;

    private final DecantClient client;
    private final Terminal terminal;
    private final Function<Document, Op> toOp;
    private final DocumentCounter tally;
    private final LongAdder skipped = new LongAdder();
    private volatile boolean mayHaveWritten;
    private volatile boolean isStopping;
    private volatile long movedAt;
    private boolean firstStays;

    private record Write(Line line, Op op) {}

    Import(CommandSession session, Function<Document, Op> toOp, DocumentCounter tally) {
        this.client = session.client();
        this.terminal = session.terminal();
        this.toOp = toOp;
        this.tally = tally;
    }

    /** For backfills. Otherwise it would depend on the batches' ends which line of a key is stored. */
    Import keepingFirstOfAKey() {
        firstStays = true;
        return this;
    }

    long skipped() {
        return skipped.sum();
    }

    /** @param seen is shown each line before it is sent */
    void run(DocumentSource source, Consumer<Line> seen) throws IOException {
        List<Lane> lanes = Stream.generate(Lane::new).limit(LANES).toList();
        try {
            for (Line line = next(source, lanes); line != null; line = next(source, lanes)) {
                seen.accept(line);
                lanes.get(Math.floorMod(requireNonNull(line.document().key()).hashCode(), LANES))
                        .add(line);
            }
            finish(lanes);
        } catch (IOException | RuntimeException failure) {
            isStopping = true;
            for (Lane lane : lanes) {
                if (lane.underWay
                        .handle((done, alsoFailed) -> mayTakeEffect(alsoFailed))
                        .join()) {
                    mayHaveWritten = true;
                }
            }
            terminal.note("Stopped after " + tally.total() + ". It is safe to run this command again.");
            if (mayHaveWritten && failure instanceof RuntimeException unchecked) {
                throw FailureMessages.afterChanges(unchecked);
            }
            throw failure;
        }
    }

    /** Whoever goes on from a bad line counts on those before it being stored. */
    private static @Nullable Line next(DocumentSource source, List<Lane> lanes) throws IOException {
        try {
            return source.next();
        } catch (ExitCode.Stop badLine) {
            finish(lanes);
            throw badLine;
        }
    }

    private static void finish(List<Lane> lanes) {
        lanes.forEach(Lane::flush);
        lanes.forEach(lane -> lane.underWay.join());
    }

    /** Only the client's own word shows that a batch changed nothing. An answer that cannot be read shows nothing. */
    private static boolean mayTakeEffect(@Nullable Throwable failure) {
        if (failure instanceof CompletionException) {
            return mayTakeEffect(failure.getCause());
        }
        return failure instanceof Unanswered unanswered
                ? unanswered.mayTakeEffect()
                : failure != null && !(failure instanceof Refused);
    }

    private final class Lane {
        /** By key, or sending a failed line again could undo a later one of the same batch. */
        private final Map<String, Line> waiting = new LinkedHashMap<>();

        private long characters;
        private CompletableFuture<Void> underWay = completedFuture(null);

        void add(Line line) {
            int length = line.document().json().length()
                    + Objects.requireNonNullElse(line.document().cell(), "").length();
            // It may need all of a batch's room.
            if (length > BATCH_CHARACTERS) {
                flush();
            }
            waiting.merge(line.document().key(), line, (first, later) -> firstStays ? first : later);
            characters += length;
            if (waiting.size() == BATCH_DOCUMENTS || characters >= BATCH_CHARACTERS) {
                flush();
                terminal.progress("importing", tally.total().toString());
            }
        }

        void flush() {
            underWay.join();
            tally.keepToRate();
            movedAt = System.nanoTime();
            underWay = send(
                    waiting.values().stream()
                            .map(line -> new Write(line, toOp.apply(line.document())))
                            .toList(),
                    1);
            waiting.clear();
            characters = 0;
        }
    }

    private CompletableFuture<Void> send(List<Write> writes, int attempt) {
        if (writes.isEmpty()) {
            return completedFuture(null);
        }
        return client.batch(writes.stream().map(Write::op).toList())
                .async()
                .handle((results, failure) ->
                        failure == null ? sendFailed(writes, results, attempt) : sendIfPaced(writes, failure, attempt))
                .thenCompose(sent -> sent);
    }

    private CompletableFuture<Void> sendFailed(List<Write> writes, List<Op.Result> results, int attempt) {
        mayHaveWritten = true;
        boolean isPaced = mayWait() && results.stream().allMatch(it -> it.succeeded() || it.status() == TOO_MANY);
        List<Write> again = settle(writes, results, attempt == ATTEMPTS && !isPaced);
        if (again.isEmpty()) {
            return completedFuture(null);
        }
        return isPaced ? sendAfter(PACED_MILLIS, again, attempt) : sendAfter(50L << attempt, again, attempt + 1);
    }

    /** The client has used up its own tries. One that went unanswered can land later, but only below the version of the next. */
    private CompletableFuture<Void> sendIfPaced(List<Write> writes, Throwable failure, int attempt) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        Throwable last = cause instanceof Unanswered ? cause.getCause() : cause;
        if (!(last instanceof Refused refused && refused.status() == TOO_MANY && mayWait())) {
            return CompletableFuture.failedFuture(failure);
        }
        if (mayTakeEffect(cause)) {
            mayHaveWritten = true;
        }
        terminal.progress("importing", tally.total() + ", and waiting: " + refused.getMessage());
        return sendAfter(PACED_MILLIS, writes, attempt);
    }

    private CompletableFuture<Void> sendAfter(long millis, List<Write> writes, int attempt) {
        return completedFuture(writes)
                .thenComposeAsync(rest -> send(rest, attempt), delayedExecutor(millis, MILLISECONDS));
    }

    private boolean mayWait() {
        return !isStopping && System.nanoTime() - movedAt < LONGEST_STANDSTILL.toNanos();
    }

    /** Counts the lines that were stored, and gives those worth another try, each as the same write. */
    private List<Write> settle(List<Write> writes, List<Op.Result> results, boolean lastAttempt) {
        var again = new ArrayList<Write>();
        for (int i = 0; i < writes.size(); i++) {
            Line line = writes.get(i).line();
            Op.Result result = results.get(i);
            Op retry = result.retry();
            if (result.succeeded()) {
                movedAt = System.nanoTime();
                tally.add(line.document().json());
                skipped.add(result.skipped() ? 1 : 0);
            } else if (!lastAttempt && retry != null && (result.status() == TOO_MANY || result.status() >= 500)) {
                again.add(new Write(line, retry));
            } else if (!lastAttempt && NEEDS_A_NEW_RESERVATION.contains(result.code())) {
                // The client reserves again by itself only for an op that has no reservation yet, and a retry has one.
                again.add(new Write(line, toOp.apply(line.document())));
            } else {
                String why = result.detail() == null ? result.code() : result.detail();
                throw ExitCode.FAILED.because("line " + line.number() + ": " + why);
            }
        }
        return again;
    }
}
