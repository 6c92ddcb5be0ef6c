package dev.decant.operations.tables;

import dev.decant.mover.catalog.AnswerArchive;
import dev.decant.mover.catalog.AnswerArchive.Answer;
import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.catalog.Catalog;
import dev.decant.protocol.catalog.TableFacts;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Keeps a call that changed nothing from being obeyed when another try of it arrives. A key is a digest, and empty for a
 * call without one.
 */
record KeyedAnswers(ProtocolLoop loop, Catalog catalog, AnswerArchive archive) {
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    CompletableFuture<Answer> here(String table, String key) {
        return key.isEmpty() ? CompletableFuture.completedFuture(Answer.NONE) : archive.find(table, key);
    }

    CompletableFuture<Answer> inAnySite(String table, String key) {
        return key.isEmpty()
                ? CompletableFuture.completedFuture(Answer.NONE)
                : archive.findInAnySite(table, key)
                        .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                                Async.cause(failure) instanceof Unavailable cause
                                        ? new Unavailable(
                                                "every site must say whether it has answered this idempotency key before: "
                                                        + cause.getMessage(),
                                                cause)
                                        : failure));
    }

    /** For a call that has to work in a cut too. */
    CompletableFuture<Answer> inReach(String table, String key) {
        return key.isEmpty()
                ? CompletableFuture.completedFuture(Answer.NONE)
                : CompletableFuture.anyOf(
                                Async.bestEffort(archive.findInAnySite(table, key)), Async.sleep(loop, PATIENCE))
                        .thenCompose(asked -> archive.find(table, key));
    }

    CompletableFuture<Void> fileFound(String table, String key, int incarnation) {
        return key.isEmpty() ? Async.done() : archive.fileFound(table, key, incarnation);
    }

    /** Makes the call, unless it was refused before. A refusal is filed first, as its caller may then change the table. */
    <T> CompletableFuture<T> unlessRefused(
            TableFacts facts, String key, Answer earlier, Supplier<CompletableFuture<T>> call) {
        if (earlier.refusal().isPresent()) {
            RequestRefused first = earlier.refusal().get();
            // The try that filed it may have failed before it had passed it on.
            return passOn(facts, key, first)
                    .thenCompose(passed -> CompletableFuture.failedFuture(new RequestRefused(
                            first.kind(),
                            first.code(),
                            "this idempotency key was refused before, so use a new one: " + first.getMessage())));
        }
        return Async.call(call).exceptionallyCompose(failure -> {
            CompletableFuture<?> filed = Async.cause(failure) instanceof RequestRefused refusal && isFinal(key, refusal)
                    ? archive.fileRefusal(facts.table(), key, refusal)
                            .thenCompose(written -> passOn(facts, key, refusal))
                    : Async.done();
            return filed.thenCompose(done -> CompletableFuture.failedFuture(failure));
        });
    }

    /** A table that is not ready soon will be, and its caller is told to try again. */
    static boolean isFinal(String key, RequestRefused refusal) {
        return !key.isEmpty() && !refusal.code().equals("table-not-ready");
    }

    /**
     * For a call that a site obeys without asking the others. Its caller may hear of a refusal only once every site has that, or the
     * other side of a cut would obey the next try. Gives what any site knows of the table by then, as one may have obeyed a try before.
     */
    CompletableFuture<TableFacts> spread(String table, String key, RequestRefused refusal) {
        return archive.findInAnySite(table, key)
                .thenCompose(spread -> catalog.settle(table))
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        Async.cause(failure) instanceof Unavailable cause
                                ? new Unavailable(
                                        "this site would refuse the call (%s), but every site must hear of that first: %s"
                                                .formatted(refusal.getMessage(), cause.getMessage()),
                                        cause)
                                : failure));
    }

    private CompletableFuture<Void> passOn(TableFacts facts, String key, RequestRefused refusal) {
        String table = facts.table();
        if (refusal.kind() == RequestRefused.Kind.NOT_FOUND) {
            // This lists the key and then looks for a creation. A mover sees the creation and then reads the list. So
            // one of them spreads the key.
            return archive.listForNextTable(table, key)
                    .thenCompose(listed -> catalog.load(table))
                    .thenCompose(now ->
                            now.current().isPresent() ? inAnySite(table, key).thenAccept(spread -> {}) : Async.done());
        }
        // A site that has never heard of the name asks no other before it creates a table.
        boolean mayBeUnknown = refusal.code().equals("table-exists")
                && facts.current().filter(it -> it.primary().isEmpty()).isPresent();
        return mayBeUnknown ? catalog.settle(table).thenAccept(settled -> {}) : Async.done();
    }
}
