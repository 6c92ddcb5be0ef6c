package dev.decant.cli.verb;

import dev.decant.cli.terminal.Columns;
import dev.decant.cli.terminal.Units;
import dev.decant.cli.verb.ProgressWatcher.Amount;
import dev.decant.cli.verb.ProgressWatcher.Reading;
import dev.decant.client.Move;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Moves in words. */
final class MoveText {
    private MoveText() {}

    static String route(Move move) {
        return source(move) + " -> " + move.to().shape();
    }

    static String source(Move move) {
        return move.from() == null ? "unknown" : move.from().shape().toString();
    }

    static String state(Move move) {
        return move.state() + (move.paused() ? " (paused)" : "") + (move.erased() ? ", erased" : "");
    }

    private static @Nullable String holdUp(Move move) {
        return move.waitingFor() == null ? null : "waiting for " + move.waitingFor();
    }

    private static @Nullable Double etaSeconds(Move move) {
        return move.etaMillis() == null ? null : move.etaMillis() / 1000.0;
    }

    static Reading reading(Move move) {
        return new Reading(
                state(move),
                new Amount(move.progress().bytes(), move.progress().fraction(), etaSeconds(move)),
                holdUp(move));
    }

    static Columns details(Move move) {
        return describe(move, new Columns().row("table", move.table()));
    }

    static Columns describe(Move move, Columns columns) {
        Move.Progress copied = move.progress();
        return columns.row("move", move.id())
                .row("route", route(move))
                .row(
                        "order",
                        "%s by %s in %s, at %s"
                                .formatted(move.kind(), move.orderedBy(), move.orderedIn(), move.orderedAt()))
                .field("batch", move.batch())
                .field("collect", move.collect())
                .field("priority", move.priority() == 0 ? null : move.priority())
                .row("state", state(move))
                .field("cancelled as", move.cancelledBecause())
                .row(
                        "progress",
                        Units.percent(copied.fraction()) + ", " + Units.count(copied.rows(), "row") + ", "
                                + Units.bytes(copied.bytes()))
                .field(
                        "ETA",
                        move.etaMillis() == null || move.isPromotedEverywhere()
                                ? null
                                : Units.seconds(etaSeconds(move)))
                .field("waiting for", move.waitingFor())
                .row("undo", undo(move));
    }

    static Columns summary(List<Move> moves) {
        var columns = Columns.headed("TABLE", "MOVE", "ROUTE", "STATE", "PROGRESS", "WAITING FOR");
        for (Move move : moves) {
            columns.row(
                    move.table(),
                    move.id(),
                    route(move),
                    state(move),
                    Units.percent(move.progress().fraction()),
                    move.waitingFor());
        }
        return columns;
    }

    static String whyNotCancellable(Move move) {
        return move.undoable()
                ? "it has been undone, and the table has been ordered elsewhere since. Cancel the latest move instead"
                : "the old copy has expired. Going back is a new move";
    }

    private static String undo(Move move) {
        if (!move.cancellable()) {
            return "no: " + whyNotCancellable(move);
        }
        if (move.state() == Move.State.SUPERSEDED) {
            return "a later move took over";
        }
        String which = move.isUndoing() ? move.table() + " " + move.id() : move.table();
        return move.state() == Move.State.PROMOTED
                ? "yes, until the old copy expires: decant move rollback " + which
                : "yes: decant move cancel " + which;
    }
}
