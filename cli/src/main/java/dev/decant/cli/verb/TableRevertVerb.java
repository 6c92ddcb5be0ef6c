package dev.decant.cli.verb;

import dev.decant.cli.verb.ProgressWatcher.Reading;
import dev.decant.client.Backups;
import dev.decant.client.Table;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "revert",
        description = "Give a live table a point's documents, but for the keys that this site changes from now on.")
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
        if (!change.isDryRun()
                && !change.proceedsTo(
                        "undo all that was written to " + name + " since that point of backup " + source.backup())) {
            return;
        }
        String id = backups.startRevert(table, source, change.isDryRun()).execute();
        Backups.Revert revert = watch.until(
                change,
                backups.revert(name, id),
                it -> it.state() != Backups.State.RUNNING,
                it -> new Reading(it.state().toString(), null, it.waitingFor()));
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
}
