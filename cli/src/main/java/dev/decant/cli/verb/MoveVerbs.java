package dev.decant.cli.verb;

import dev.decant.cli.terminal.ExitCode;
import dev.decant.cli.verb.ProgressWatcher.Reading;
import dev.decant.client.Batches.Preview;
import dev.decant.client.DecantException.Refused;
import dev.decant.client.Move;
import dev.decant.client.Move.State;
import dev.decant.client.MoveRequest;
import dev.decant.client.Moves;
import java.time.Duration;
import java.util.UUID;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "move", description = "Move a live table to another placement or shard count.", footer = """

                Examples:
                  decant move start reviews --placement cold --shards 256 --wait
                  decant move start reviews --shards 64 --hold
                  decant move start reviews --collect 7d --retain 0s
                  decant move promote reviews
                  decant move watch reviews --until purged --timeout 10m
                  decant move rollback reviews""")
public final class MoveVerbs {
    /** Names one move. */
    static final class Which {
        @Parameters(index = "0", paramLabel = "TABLE", description = "The table's name.")
        private String table;

        @Parameters(index = "1", paramLabel = "MOVE", arity = "0..1", description = "Its id (default: the latest).")
        private String id;

        Move find(CommandSession session) {
            Move move = id == null
                    ? session.client().tables().get(table).execute().move()
                    : session.client().moves().get(table, id).execute();
            if (move == null) {
                throw ExitCode.REFUSED.because(table + " has never been moved");
            }
            return move;
        }
    }

    @Command(description = "Start a move. Clients go on reading and writing throughout.")
    void start(
            @Parameters(paramLabel = "TABLE", description = "The table's name.") String table,
            @Option(names = "--placement", paramLabel = "NAME", description = "Where to (default: where it is).")
                    String placement,
            @Option(names = "--shards", paramLabel = "N", description = "A power of two (default: as now).")
                    Integer shards,
            @Option(
                            names = "--retain",
                            paramLabel = "DURATION",
                            description = "Keep the old copy so long for a rollback (default 24h).")
                    Duration retain,
            // Lets an operator pick the moment of the switch. Off, since the move then never ends unattended. Turn it
            // on to look at the copy first. Not measured; journal 0005.
            @Option(names = "--hold", description = "Stop at 'consistent' until promoted by hand.") boolean hold,
            @Option(
                            names = "--collect",
                            paramLabel = "AGE",
                            description = "Drop the markers of older deletions, and erase their keys.")
                    Duration collect,
            @Option(
                            names = "--priority",
                            paramLabel = "N",
                            defaultValue = "0",
                            description = "From -9 to 9 (default 0). A higher one goes first, also ahead of a batch.")
                    int priority,
            @Option(
                            names = "--idempotency-key",
                            paramLabel = "KEY",
                            description = "Commands with the same key start one move.")
                    String key,
            @Mixin ProgressWatcher.IfAsked watch,
            @Mixin ChangeSession change) {
        if (placement == null && shards == null && collect == null) {
            throw ExitCode.USAGE.because("give --placement, --shards or both");
        }
        var request = new MoveRequest(placement, shards, retain, hold, collect, priority);
        if (change.isDryRun()) {
            change.show(rehearse(change, table, request), BatchText::preview);
            return;
        }
        Move move = change.client()
                .moves()
                .start(table, request, key == null ? UUID.randomUUID().toString() : key)
                .execute();
        report(change, watch, move, move.restingState());
    }

    @Command(description = "Show where a move stands, what it waits for, and whether it can be undone.")
    void status(@Mixin Which which, @Mixin CommandSession session) {
        session.show(which.find(session), MoveText::details);
    }

    @Command(description = "Show a move's progress until every site has promoted it. Ctrl-C stops only the watching.")
    void watch(
            @Mixin Which which,
            @Option(
                            names = "--until",
                            paramLabel = "STATE",
                            defaultValue = "promoted",
                            description = "${COMPLETION-CANDIDATES}.")
                    State goal,
            @Option(names = "--erased", description = "Watch a move that collects until it is erased.") boolean erased,
            @Mixin ProgressWatcher watch,
            @Mixin CommandSession session) {
        Move move = which.find(session);
        session.show(
                erased ? followErasure(session, watch, move) : follow(session, watch, move, goal), MoveText::details);
    }

    @Command(aliases = "ls", description = "List the moves of all tables.")
    void list(
            @Option(names = "--state", paramLabel = "STATE", description = "${COMPLETION-CANDIDATES}.") State state,
            @Mixin LimitOption limit,
            @Mixin CommandSession session) {
        session.show(limit.of(session.client().moves().list(state), session.terminal()), MoveText::summary);
    }

    @Command(aliases = "rollback", description = "Go back to where the table was. No write is lost.")
    void cancel(@Mixin Which which, @Mixin ProgressWatcher.IfAsked watch, @Mixin ChangeSession.Destructive change) {
        Move move = which.find(change);
        // The latest move may be this very command's, from a run whose answer was lost.
        boolean mayBeRepeat = which.id == null && move.isUndoing();
        if (mayBeRepeat && "replacement".equals(move.kind())) {
            throw ExitCode.REFUSED.because(
                    "the latest move of %s stands in for a cancel that came too late. Name the move to undo. See: decant move list"
                            .formatted(move.table()));
        }
        if (mayBeRepeat && !move.to().equals(move.from())) {
            throw ExitCode.REFUSED.because(
                    "the latest move of %s already takes it back to %s. To undo that, name it: decant move cancel %s %s"
                            .formatted(move.table(), move.to().shape(), move.table(), move.id()));
        }
        String action = move.state().hasReached(State.PROMOTED)
                ? "roll " + move.table() + " back from " + move.to().shape() + " to " + MoveText.source(move)
                : "keep " + move.table() + " on " + MoveText.source(move) + ", and erase its copy on "
                        + move.to().shape();
        if (change.isDryRun() && !move.cancellable()) {
            throw ExitCode.REFUSED.because(MoveText.whyNotCancellable(move));
        }
        if (change.proceedsTo(action)) {
            Move back = mayBeRepeat
                    ? move
                    : moves(change).cancel(move.table(), move.id()).execute();
            report(change, watch, back, State.PROMOTED);
        }
    }

    @Command(description = "Let a held move go on, and make its target the primary.")
    void promote(@Mixin Which which, @Mixin ProgressWatcher.IfAsked watch, @Mixin ChangeSession change) {
        Move move = which.find(change);
        if (change.proceedsTo("make " + move.to().shape() + " the primary of " + move.table())) {
            report(change, watch, moves(change).promote(move.table(), move.id()).execute(), State.PROMOTED);
        }
    }

    @Command(description = "Erase a promoted move's old copy now, and give up the rollback.")
    void expire(@Mixin Which which, @Mixin ProgressWatcher.IfAsked watch, @Mixin ChangeSession.Destructive change) {
        Move move = which.find(change);
        boolean isEarlier = move.state() == State.SUPERSEDED && move.undoable();
        if (!isEarlier && !move.state().hasReached(State.PROMOTED)) {
            throw ExitCode.REFUSED.because("only a promoted move has an old copy, and this one is "
                    + MoveText.state(move) + ". To expire an earlier move, give its id");
        }
        if (change.proceedsTo("erase the old copy of " + move.table() + " on " + MoveText.source(move)
                + ", and give up the rollback")) {
            Move expired = moves(change).expire(move.table(), move.id()).execute();
            if (expired.state() == State.SUPERSEDED && watch.isAsked()) {
                // Its state stays as it is, so only the table shows when the copy is gone.
                watch.until(
                        change,
                        change.client()
                                .tables()
                                .get(move.table())
                                .map(table -> table.storages().stream().anyMatch(it -> it.equals(move.from()))),
                        isKept -> !isKept,
                        isKept -> isKept
                                ? new Reading("expiring", null, "later moves must end, and expire, first")
                                : Reading.of("purged"));
                change.show(moves(change).get(move.table(), move.id()).execute(), MoveText::details);
            } else {
                report(change, watch, expired, State.PURGED);
            }
        }
    }

    @Command(description = "Stop a move where it is, until it is resumed.")
    void pause(@Mixin Which which, @Mixin ChangeSession change) {
        Move move = which.find(change);
        if (change.proceedsTo("pause the move of " + move.table() + ", which is " + MoveText.state(move))) {
            change.show(moves(change).pause(move.table(), move.id()).execute(), MoveText::details);
        }
    }

    @Command(description = "Let a paused move go on.")
    void resume(@Mixin Which which, @Mixin ProgressWatcher.IfAsked watch, @Mixin ChangeSession change) {
        Move move = which.find(change);
        if (change.proceedsTo("resume the move of " + move.table() + ", which is " + MoveText.state(move))) {
            Move resumed = moves(change).resume(move.table(), move.id()).execute();
            report(change, watch, resumed, resumed.restingState());
        }
    }

    /** The server checks it as a plan of one line. A plan may leave a table where it is, but a move may not. */
    private static Preview rehearse(CommandSession session, String table, MoveRequest request) {
        Duration collect = request.collect();
        String plan = "%s%s%s%s%s priority=%d"
                .formatted(
                        table,
                        request.placement() == null ? "" : " placement=" + request.placement(),
                        request.shards() == null ? "" : " shards=" + request.shards(),
                        request.retain() == null
                                ? ""
                                : " retain=" + request.retain().toMillis() + "ms",
                        collect == null ? "" : " collect=" + collect.toMillis() + "ms",
                        request.priority());
        try {
            // Under a name of its own, or it would be taken for an earlier batch of the same line.
            Preview preview = session.client()
                    .batches()
                    .preview("batch " + UUID.randomUUID() + "\n" + plan)
                    .execute();
            if (collect == null
                    && preview.moves().stream().allMatch(move -> move.from().equals(move.to()))) {
                throw ExitCode.REFUSED.because(table + " has that placement and shard count already");
            }
            return preview;
        } catch (Refused refused) {
            throw refused.problems().isEmpty()
                    ? refused
                    : ExitCode.REFUSED.because(refused.problems().get(0).message());
        }
    }

    private static void report(CommandSession session, ProgressWatcher.IfAsked watch, Move move, State goal) {
        session.show(watch.isAsked() ? follow(session, watch, move, goal) : move, MoveText::details);
    }

    private static Move follow(CommandSession session, ProgressWatcher watch, Move move, State goal) {
        Move last = watch.until(
                session,
                moves(session).get(move.table(), move.id()),
                now -> hasReached(now, goal) || now.state() == State.SUPERSEDED,
                MoveText::reading);
        if (!last.state().hasReached(goal)) {
            throw ExitCode.FAILED.because(
                    "a later move or a cancel took over. See: decant move status " + move.table());
        }
        return last;
    }

    /** A later move does not end that, unless it takes the table back. */
    private static Move followErasure(CommandSession session, ProgressWatcher watch, Move move) {
        if (move.collect() == null) {
            throw ExitCode.REFUSED.because("move " + move.id() + " does not collect, so it erases nothing");
        }
        Move last = watch.until(
                session,
                moves(session).get(move.table(), move.id()),
                now -> now.erased() || now.neverErased(),
                MoveText::reading);
        if (!last.erased()) {
            throw ExitCode.FAILED.because("move " + move.id()
                    + " will never be erased: it was undone, or had to keep a marker. Collect again");
        }
        return last;
    }

    /** A script that goes on to switch the old ring off must not be told "promoted" while a site still reads it. */
    private static boolean hasReached(Move move, State goal) {
        return goal == State.PROMOTED
                ? move.isPromotedEverywhere()
                : move.state().hasReached(goal);
    }

    private static Moves moves(CommandSession session) {
        return session.client().moves();
    }
}
