package dev.decant.cli.verb;

import dev.decant.cli.verb.ProgressWatcher.Reading;
import dev.decant.client.Backups;
import dev.decant.client.Table;
import java.util.Objects;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "revert",
        description = "Give a live table a point's documents, but for the keys that clients change from now on.")
final class TableRevertVerb implements Runnable {
    @Parameters(paramLabel = "TABLE", description = "The table's name.")
    private String name;

    @Mixin
    private SourceOptions from;

    @Mixin
    private ProgressWatcher watch;

    @Mixin
    private ChangeSession.Destructive change;

    @Override
    public void run() {
        Backups backups = change.client().backups();
        Backups.Source source = from.of(name, change);
        Table table = change.client().tables().get(name).execute();
        Optional<Backups.Saved> found = SourceOptions.find(source, change);
        String point = SourceOptions.describe(source, found);
        if (!change.isDryRun() && !change.proceedsTo("undo all that was written to " + name + ", back to " + point)) {
            return;
        }
        String id = backups.startRevert(table, found.map(Backups.Saved::source).orElse(source), change.isDryRun())
                .execute();
        change.terminal()
                .note("%s %s. To stop: decant table cancel-revert %s %s"
                        .formatted(change.isDryRun() ? "Comparing with" : "Reverting to", point, name, id));
        Backups.Revert revert = awaitEnd(change, watch, name, id);
        BucketBackupVerbs.requireDone("revert " + id, revert.state(), revert.cause());
        Backups.Keys keys = Objects.requireNonNull(revert.keys());
        change.show(
                revert,
                it -> "%s %s to point %s: %d put, %d deleted, %d changed meanwhile and left alone."
                        .formatted(
                                it.dryRun() ? "Would revert" : "Reverted",
                                name,
                                it.point(),
                                keys.put(),
                                keys.deleted(),
                                keys.leftAlone()));
    }

    static Backups.Revert awaitEnd(CommandSession session, ProgressWatcher watch, String table, String id) {
        return watch.until(
                session,
                session.client().backups().revert(table, id),
                it -> it.state() != Backups.State.RUNNING,
                it -> new Reading(it.state().toString(), null, it.waitingFor()));
    }
}
