package dev.decant.cli.verb;

import dev.decant.cli.terminal.Columns;
import dev.decant.cli.terminal.Units;
import dev.decant.client.PlanTerms;
import dev.decant.client.Policies;
import dev.decant.client.Policies.Policy;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "policy", description = "Have plans made and applied again and again, unasked.", footer = """

        Examples:
          decant policy set nightly --kind archive --idle 30d --window 01:00-06:00 --max-bytes-per-day 10TB
          decant policy set splits --kind split-hot --dry-run
          decant policy show nightly""")
public final class PolicyVerbs {
    @Command(description = "Set a policy, in place of any of that name.")
    void set(
            @Parameters(paramLabel = "POLICY", description = "Its name.") String name,
            @Option(
                            names = "--kind",
                            paramLabel = "KIND",
                            required = true,
                            description = "rebalance, split-hot, archive or warm.")
                    String kind,
            @Option(
                            names = "--idle",
                            paramLabel = "DURATION",
                            description = "Archive what no client has used for so long.")
                    Duration idle,
            @Option(
                            names = "--rate",
                            paramLabel = "N",
                            description =
                                    "Requests a second: of a shard to split it (default 500), of a table to warm it (default 10).")
                    Long rate,
            @Option(names = "--to", paramLabel = "PLACEMENT", description = "Where to archive or warm to.") String to,
            @Option(names = "--every", paramLabel = "DURATION", description = "How often it runs (default 10m).")
                    Duration every,
            @Option(
                            names = "--window",
                            paramLabel = "HH:MM-HH:MM",
                            description = "Begin moves and copy only then, in UTC.")
                    String window,
            @Option(
                            names = "--max-bytes-per-day",
                            paramLabel = "SIZE",
                            description = "The most that it orders in 24 hours, such as 10TB.")
                    String most,
            // Shows what a policy would do. Off, since nothing then moves. Turn it on to watch a new policy. Not
            // measured; journal 4341.
            @Option(
                            names = "--dry-run",
                            description = "Set it so that its runs only report. See them with 'policy show'.")
                    boolean dryRun,
            @Mixin ScopeOptions scope,
            @Mixin CommandSession session) {
        PlanTerms terms = PlanTerms.ofKind(kind)
                .idle(idle)
                .rate(rate)
                .to(to)
                .every(every)
                .window(window)
                .maxBytesPerDay(Units.parseSize(most))
                .dryRun(dryRun);
        session.show(session.client().policies().set(name, scope.narrow(terms)).execute(), PolicyVerbs::details);
    }

    @Command(aliases = "ls", description = "List policies, with their last runs.")
    void list(@Mixin CommandSession session) {
        session.show(session.client().policies().list().execute(), all -> {
            var columns = Columns.headed("POLICY", "KIND", "PREFIX", "EVERY", "WINDOW", "LAST RUN");
            all.forEach(it -> columns.row(it.name(), it.kind(), prefixOf(it), it.every(), it.window(), lastRun(it)));
            return columns;
        });
    }

    @Command(description = "Show a policy, what its last run moved, and what it skipped.")
    void show(
            @Parameters(paramLabel = "POLICY", description = "Its name.") String name, @Mixin CommandSession session) {
        session.show(session.client().policies().get(name).execute(), PolicyVerbs::details);
    }

    @Command(description = "Delete a policy. Its moves that have begun go on.")
    void delete(
            @Parameters(paramLabel = "POLICY", description = "Its name.") String name, @Mixin ChangeSession change) {
        if (change.isDryRun()) {
            change.client().policies().get(name).execute();
        }
        if (change.proceedsTo("delete policy " + name)) {
            change.client().policies().delete(name).execute();
            change.show(Map.of("deleted", name), deleted -> "Deleted policy " + name + ".");
        }
    }

    private static Columns details(Policy policy) {
        Columns columns = new Columns()
                .row("policy", policy.name())
                .row("kind", policy.kind() + (policy.dryRun() ? " (only reports)" : ""))
                .field("prefix", prefixOf(policy))
                .field("idle", policy.idle())
                .field("rate", policy.rate() == null ? null : policy.rate() + " requests/s")
                .field("to", policy.to())
                .row("every", policy.every())
                .field("window", policy.window() == null ? null : policy.window() + " UTC")
                .field(
                        "budget",
                        policy.maxBytesPerDay() == null ? null : Units.bytes(policy.maxBytesPerDay()) + " a day")
                .row("cooldown", policy.cooldown())
                .field("retain", policy.retain())
                .row("last run", lastRun(policy));
        Policies.LastRun run = policy.lastRun();
        if (run != null) {
            run.moves().forEach(table -> columns.row(policy.dryRun() ? "would move" : "ordered", table));
            run.skipped().forEach(it -> columns.row("skipped", it.table() + ": " + it.why()));
        }
        return columns;
    }

    private static @Nullable String prefixOf(Policy policy) {
        return policy.tablePrefix().isEmpty() ? null : policy.tablePrefix();
    }

    private static String lastRun(Policy policy) {
        Policies.LastRun run = policy.lastRun();
        if (run == null) {
            return "none yet";
        }
        return run.at() + ": "
                + (run.problem() != null
                        ? run.problem()
                        : "%s%s%s, %d skipped"
                                .formatted(
                                        policy.dryRun() ? "would order " : "",
                                        Units.count(run.moves().size(), "move"),
                                        run.batch() == null ? "" : " in batch " + run.batch(),
                                        run.skipped().size()));
    }
}
