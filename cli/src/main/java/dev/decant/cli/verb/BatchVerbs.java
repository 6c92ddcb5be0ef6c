package dev.decant.cli.verb;

import dev.decant.cli.terminal.ExitCode;
import dev.decant.cli.terminal.Units;
import dev.decant.client.Batch;
import dev.decant.client.Batches;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "batch", description = "Follow and steer the moves of an applied plan as a whole.", footer = """

                Examples:
                  decant batch list
                  decant batch watch archive-20270104-1200
                  decant batch rollback archive-20270104-1200 --wait""")
public final class BatchVerbs {
    @Command(aliases = "ls", description = "List batches, newest first.")
    void list(@Mixin CommandSession session) {
        session.show(batches(session).list().execute(), BatchText::summary);
    }

    @Command(description = "Show a batch's progress, and what it waits for.")
    void status(
            @Parameters(paramLabel = "BATCH", description = "Its name.") String name, @Mixin CommandSession session) {
        session.show(batches(session).get(name).execute(), BatchText::details);
    }

    @Command(description = "Show progress until the batch ends. Ctrl-C stops only the watching.")
    void watch(
            @Parameters(paramLabel = "BATCH", description = "Its name.") String name,
            @Mixin ProgressWatcher watch,
            @Mixin CommandSession session) {
        followToSuccess(session, watch, name);
    }

    @Command(description = "Stop its moves where they are.")
    void pause(@Parameters(paramLabel = "BATCH", description = "Its name.") String name, @Mixin ChangeSession change) {
        if (change.proceedsTo("pause " + movesToSteer(change, name))) {
            change.show(batches(change).pause(name).execute(), BatchText::details);
        }
    }

    @Command(description = "Let a paused batch go on.")
    void resume(
            @Parameters(paramLabel = "BATCH", description = "Its name.") String name,
            @Mixin ProgressWatcher.IfAsked watch,
            @Mixin ChangeSession change) {
        if (change.proceedsTo("resume " + movesToSteer(change, name))) {
            report(change, watch, batches(change).resume(name).execute());
        }
    }

    @Command(description = "Cancel the moves that are not promoted yet. The others stay.")
    void cancel(
            @Parameters(paramLabel = "BATCH", description = "Its name.") String name,
            @Mixin ProgressWatcher.IfAsked watch,
            @Mixin ChangeSession.Destructive change) {
        if (change.proceedsTo("cancel " + movesToSteer(change, name) + ", and erase what they have copied")) {
            Batch batch = batches(change).cancel(name).execute();
            change.show(watch.isAsked() ? follow(change, watch, name) : batch, BatchText::details);
        }
    }

    @Command(description = "Take every table of a batch back to where it was, and cancel the rest. No write is lost.")
    void rollback(
            @Parameters(paramLabel = "BATCH", description = "Its name.") String name,
            @Mixin ProgressWatcher.IfAsked watch,
            @Mixin ChangeSession.Destructive change) {
        if (change.proceedsTo("roll back " + promotedMoves(change, name) + ", and cancel "
                + unfinishedMoves(batches(change).get(name).execute()))) {
            new SweptBatch(change, batches(change).rollBack(name).execute()).reportRollback(watch);
        }
    }

    @Command(description = "Erase the old copies of its promoted moves now, and give up their rollback.")
    void expire(
            @Parameters(paramLabel = "BATCH", description = "Its name.") String name,
            @Mixin ProgressWatcher.IfAsked watch,
            @Mixin ChangeSession.Destructive change) {
        if (change.proceedsTo("erase the old copies of " + promotedMoves(change, name) + " of " + name
                + ", and give up their rollback")) {
            new SweptBatch(change, batches(change).expire(name).execute()).reportExpiry(watch);
        }
    }

    private static String movesToSteer(CommandSession session, String name) {
        Batch batch = batches(session).get(name).execute();
        if (batch.hasEnded()) {
            session.terminal().note("Batch " + name + " is " + batch.state() + " already, so this changes nothing.");
        }
        return unfinishedMoves(batch);
    }

    private static String promotedMoves(CommandSession session, String name) {
        return Units.count(batches(session).get(name).execute().moves().promoted(), "promoted move");
    }

    static void report(CommandSession session, ProgressWatcher.IfAsked watch, Batch batch) {
        if (watch.isAsked()) {
            followToSuccess(session, watch, batch.name());
        } else {
            session.show(batch, BatchText::details);
        }
    }

    private static void followToSuccess(CommandSession session, ProgressWatcher watch, String name) {
        Batch batch = follow(session, watch, name);
        session.show(batch, BatchText::details);
        int missed = batch.moves().total() - batch.moves().promoted();
        if (missed > 0) {
            throw ExitCode.FAILED.because("the batch ended with " + Units.count(missed, "move") + " not promoted");
        }
        if (batch.rolledBack() > 0) {
            throw ExitCode.FAILED.because("the batch has been rolled back");
        }
    }

    private static Batch follow(CommandSession session, ProgressWatcher watch, String name) {
        return watch.until(session, batches(session).get(name), Batch::hasEnded, BatchText::reading);
    }

    private static String unfinishedMoves(Batch batch) {
        return Units.count(batch.moves().waiting() + batch.moves().moving(), "unfinished move") + " of " + batch.name();
    }

    private static Batches batches(CommandSession session) {
        return session.client().batches();
    }
}
