package dev.decant.cli.verb;

import dev.decant.cli.terminal.ExitCode;
import dev.decant.cli.terminal.Units;
import dev.decant.client.Batches;
import dev.decant.client.Move;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Follows and shows what the rollback or expiry of a batch has ordered. */
final class SweptBatch {
    private static final int LOOKS_AT_ONCE = 32;

    private final CommandSession session;
    private final Batches.Swept swept;
    private final List<Batches.Ordered> left;

    SweptBatch(CommandSession session, Batches.Swept swept) {
        this.session = session;
        this.swept = swept;
        this.left = new ArrayList<>(swept.ordered());
    }

    void reportRollback(ProgressWatcher.IfAsked watch) {
        report(
                watch,
                "Rolling back",
                "Rolled back",
                order -> moveOf(order).thenApply(move -> {
                    if (move.state() == Move.State.SUPERSEDED) {
                        throw ExitCode.FAILED.because(
                                "a later move took over. See: decant move status " + move.table());
                    }
                    return move.isPromotedEverywhere();
                }));
    }

    /** A move that a later one has followed keeps its state, so only its table shows when the copy is gone. */
    void reportExpiry(ProgressWatcher.IfAsked watch) {
        report(
                watch,
                "Erasing the old copies of",
                "Erased the old copies of",
                order -> moveOf(order)
                        .thenCompose(move -> move.state() == Move.State.SUPERSEDED
                                ? session.client()
                                        .tables()
                                        .get(move.table())
                                        .map(it -> it.storages().stream().noneMatch(copy -> copy.equals(move.from())))
                                        .async()
                                : CompletableFuture.completedFuture(move.state() == Move.State.PURGED)));
    }

    private CompletableFuture<Move> moveOf(Batches.Ordered order) {
        return session.client().moves().get(order.table(), order.id()).async();
    }

    private void report(
            ProgressWatcher.IfAsked watch,
            String begun,
            String ended,
            Function<Batches.Ordered, CompletableFuture<Boolean>> isDone) {
        int all = swept.ordered().size();
        if (watch.isAsked()) {
            watch.until(
                    session,
                    () -> countLeft(isDone),
                    count -> count == 0,
                    count -> new ProgressWatcher.Reading("waiting", null, (all - count) + "/" + all + " done"));
        }
        var text = new StringBuilder((watch.isAsked() ? ended : begun) + " " + Units.count(all, "table") + ".");
        swept.skipped()
                .forEach(it -> text.append("\nSkipped ")
                        .append(it.table())
                        .append(": ")
                        .append(it.reason()));
        session.show(swept, shown -> text);
        if (!swept.skipped().isEmpty()) {
            throw ExitCode.FAILED.because(
                    "it skipped " + Units.count(swept.skipped().size(), "table"));
        }
    }

    /** Looks at a few moves at a time, for as long as it finds some of them done. */
    private CompletableFuture<Integer> countLeft(Function<Batches.Ordered, CompletableFuture<Boolean>> isDone) {
        List<CompletableFuture<Boolean>> looks =
                left.stream().limit(LOOKS_AT_ONCE).map(isDone).toList();
        return CompletableFuture.allOf(looks.toArray(CompletableFuture[]::new)).thenCompose(looked -> {
            int before = left.size();
            for (int i = looks.size() - 1; i >= 0; i--) {
                if (looks.get(i).join()) {
                    left.remove(i);
                }
            }
            return left.size() < before ? countLeft(isDone) : CompletableFuture.completedFuture(before);
        });
    }
}
