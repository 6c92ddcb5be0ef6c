package dev.decant.cli.verb;

import dev.decant.cli.terminal.Columns;
import dev.decant.client.Tokens.Action;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "audit",
        description = "Show what operators did, newest first.",
        footer = "%nExample:%n  decant audit reviews --limit 10")
public final class AuditLogVerb implements Runnable {
    @Parameters(paramLabel = "TABLE", arity = "0..1", description = "Only what was done to this table.")
    private String table;

    @Mixin
    private LimitOption limit;

    @Mixin
    private CommandSession session;

    @Override
    public void run() {
        session.show(limit.of(session.client().tokens().audit(table), session.terminal()), AuditLogVerb::summary);
    }

    private static Columns summary(List<Action> actions) {
        var columns = Columns.headed("WHEN", "WHO", "STATUS", "ACTION");
        actions.forEach(action -> columns.row(action.at(), action.actor(), action.status(), action.action()));
        return columns;
    }
}
