package dev.decant.cli.verb;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.delayedExecutor;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.decant.cli.terminal.ExitCode;
import dev.decant.cli.terminal.Terminal;
import dev.decant.cli.verb.JsonLines.Line;
import dev.decant.client.DecantClient;
import dev.decant.client.Document;
import dev.decant.client.Op;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Stores documents in batches, several at a time. Where a key comes twice its last line wins: a key always takes the
 * same lane, and a lane has one batch under way.
 */
final class Import {
    private static final int LANES = 4;
    private static final int BATCH_DOCUMENTS = 250;
    private static final int BATCH_CHARACTERS = 1 << 20;
    private static final int ATTEMPTS = 8;

    private final DecantClient client;
    private final Terminal terminal;
    private final Function<Document, Op> toOp;
    private final DocumentCounter tally;

    Import(CommandSession session, Function<Document, Op> toOp, DocumentCounter tally) {
        this.client = session.client();
        this.terminal = session.terminal();
        this.toOp = toOp;
        this.tally = tally;
    }

    void run(JsonLines source) throws IOException {
        List<Lane> lanes = Stream.generate(Lane::new).limit(LANES).toList();
        try {
            for (Line line = source.next(); line != null; line = source.next()) {
                lanes.get(Math.floorMod(requireNonNull(line.document().key()).hashCode(), LANES))
                        .add(line);
            }
            lanes.forEach(Lane::flush);
            lanes.forEach(lane -> lane.underWay.join());
        } catch (IOException | RuntimeException failure) {
            lanes.forEach(
                    lane -> lane.underWay.exceptionally(alsoFailed -> null).join());
            terminal.note("Stopped after " + tally.total() + ". It is safe to run this command again.");
            throw failure;
        }
    }

    private final class Lane {
        /** By key, or sending a failed line again could undo a later one of the same batch. */
        private final Map<String, Line> waiting = new LinkedHashMap<>();

        private long characters;
        private CompletableFuture<Void> underWay = completedFuture(null);

        void add(Line line) {
            waiting.put(line.document().key(), line);
            characters += line.document().json().length();
            if (waiting.size() == BATCH_DOCUMENTS || characters >= BATCH_CHARACTERS) {
                flush();
                terminal.progress("importing", tally.total().toString());
            }
        }

        void flush() {
            underWay.join();
            tally.keepToRate();
            underWay = send(List.copyOf(waiting.values()), 1);
            waiting.clear();
            characters = 0;
        }
    }

    private CompletableFuture<Void> send(List<Line> lines, int attempt) {
        if (lines.isEmpty()) {
            return completedFuture(null);
        }
        List<Op> puts = lines.stream().map(line -> toOp.apply(line.document())).toList();
        return client.batch(puts).async().thenCompose(results -> {
            List<Line> again = settle(lines, results, attempt == ATTEMPTS);
            var later = delayedExecutor(again.isEmpty() ? 0 : 50L << attempt, MILLISECONDS);
            return completedFuture(again).thenComposeAsync(rest -> send(rest, attempt + 1), later);
        });
    }

    /** Counts the lines that were stored, and gives those worth another try. */
    private List<Line> settle(List<Line> lines, List<Op.Result> results, boolean lastAttempt) {
        var again = new ArrayList<Line>();
        for (int i = 0; i < lines.size(); i++) {
            Op.Result result = results.get(i);
            if (result.succeeded()) {
                tally.add(lines.get(i).document().json());
            } else if (!lastAttempt && (result.status() == 429 || result.status() >= 500)) {
                again.add(lines.get(i));
            } else {
                String why = result.detail() == null ? result.code() : result.detail();
                throw ExitCode.FAILED.because("line " + lines.get(i).number() + ": " + why);
            }
        }
        return again;
    }
}
