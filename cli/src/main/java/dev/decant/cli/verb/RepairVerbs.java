package dev.decant.cli.verb;

import dev.decant.cli.terminal.ExitCode;
import dev.decant.cli.verb.ProgressWatcher.Reading;
import dev.decant.client.Repairs.State;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "repair", description = "Make every site hold what any site has acknowledged.", footer = """

                Examples:
                  decant repair start reviews answers --wait
                  decant repair start""")
public final class RepairVerbs {
    private record Repair(String id, State state) {
        @Override
        public String toString() {
            return "repair " + id + ": " + state;
        }
    }

    private record Reopened(String table, double fraction) {
        @Override
        public String toString() {
            return fraction == 0
                    ? "No shard of " + table + " is lost for good."
                    : String.format(Locale.ROOT, "Reopened %.1f%% of %s.", 100 * fraction, table);
        }
    }

    @Command(description = "Start a repair.")
    void start(
            @Parameters(paramLabel = "TABLE", arity = "0..*", description = "The tables to repair (default: all).")
                    List<String> tables,
            @Mixin ProgressWatcher.IfAsked watch,
            @Mixin ChangeSession change) {
        var repairs = change.client().repairs();
        if (tables != null) {
            change.rehearse(
                    () -> tables.forEach(it -> change.client().tables().get(it).execute()));
        }
        if (!change.proceedsTo("repair " + (tables == null ? "all tables" : String.join(", ", tables)))) {
            return;
        }
        String id = (tables == null ? repairs.startAll() : repairs.start(tables)).execute();
        if (watch.isAsked()) {
            change.terminal().note("Started repair " + id + ".");
            watch(id, watch, change);
        } else {
            change.show(new Repair(id, State.RUNNING), Repair::toString);
        }
    }

    @Command(description = "Show whether a repair is done.")
    void status(@Parameters(paramLabel = "REPAIR", description = "Its id.") String id, @Mixin CommandSession session) {
        session.show(new Repair(id, session.client().repairs().state(id).execute()), Repair::toString);
    }

    @Command(description = "Wait until a repair is done. Ctrl-C stops only the watching.")
    void watch(
            @Parameters(paramLabel = "REPAIR", description = "Its id.") String id,
            @Mixin ProgressWatcher watch,
            @Mixin CommandSession session) {
        State state =
                watch.until(session, session.client().repairs().state(id), now -> now != State.RUNNING, Reading::of);
        if (state == State.FAILED) {
            throw ExitCode.FAILED.because("repair " + id + " failed. The movers' logs say why");
        }
        session.show(new Repair(id, state), Repair::toString);
    }

    @Command(description = "Serve the shards that every site has lost again: from an older copy, or else empty.")
    void reopen(
            @Parameters(paramLabel = "TABLE", description = "The table.") String table,
            @Mixin ChangeSession.Destructive change) {
        change.rehearse(() -> change.client().tables().get(table).execute());
        if (change.proceedsTo("give up the writes to " + table + " that no site has any more")) {
            change.show(
                    new Reopened(table, change.client().repairs().reopen(table).execute()), Reopened::toString);
        }
    }
}
