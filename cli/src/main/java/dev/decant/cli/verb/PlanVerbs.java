package dev.decant.cli.verb;

import dev.decant.client.Batches.Proposal;
import dev.decant.client.PlanTerms;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "plan",
        description = "Propose moves, as a file to read, edit and apply. Changes nothing.",
        footer = """

                Examples:
                  decant plan archive --idle 30d > archive.plan
                  decant plan warm --prefix reviews: --max-bytes 1TB > warm.plan
                  decant plan drain hot --to cold > drain.plan
                  decant apply drain.plan""")
public final class PlanVerbs {
    @Command(description = "Even out the placements' disks.")
    void rebalance(@Mixin ScopeOptions.OfPlan scope, @Mixin CommandSession session) {
        print(session, scope.narrow(PlanTerms.rebalance()));
    }

    @Command(name = "split-hot", description = "Give more shards to tables whose shards are too large or too busy.")
    void splitHot(
            @Option(
                            names = "--rate",
                            paramLabel = "N",
                            description = "The most requests a second of a shard (default 500).")
                    Long rate,
            @Mixin ScopeOptions.OfPlan scope,
            @Mixin CommandSession session) {
        print(session, scope.narrow(PlanTerms.splitHot().rate(rate)));
    }

    @Command(description = "Move tables that nobody uses to cold storage.")
    void archive(
            @Option(
                            names = "--idle",
                            paramLabel = "DURATION",
                            defaultValue = "30d",
                            description = "Unused for so long (default 30d).")
                    Duration idle,
            @Option(
                            names = "--to",
                            paramLabel = "PLACEMENT",
                            description = "Where to (default: a cold placement, or else an archive).")
                    String to,
            @Mixin ScopeOptions.OfPlan scope,
            @Mixin CommandSession session) {
        print(session, scope.narrow(PlanTerms.archive(idle).to(to)));
    }

    @Command(description = "Bring busy tables back from cold storage.")
    void warm(
            @Option(names = "--rate", paramLabel = "N", description = "Over so many requests a second (default 10).")
                    Long rate,
            @Option(names = "--to", paramLabel = "PLACEMENT", description = "Where to (default: a hot placement).")
                    String to,
            @Mixin ScopeOptions.OfPlan scope,
            @Mixin CommandSession session) {
        print(session, scope.narrow(PlanTerms.warm().rate(rate).to(to)));
    }

    @Command(description = "Move every table off a placement.")
    void drain(
            @Parameters(paramLabel = "PLACEMENT", description = "Its name.") String placement,
            @Option(
                            names = "--to",
                            paramLabel = "PLACEMENT",
                            description = "Where to (default: wherever there is room).")
                    String to,
            @Mixin ScopeOptions.OfPlan scope,
            @Mixin CommandSession session) {
        print(session, scope.narrow(PlanTerms.drain(placement).to(to)));
    }

    private static void print(CommandSession session, PlanTerms terms) {
        Proposal proposal = session.client().batches().propose(terms).execute();
        session.show(proposal, p -> p.plan().stripTrailing());
        session.terminal()
                .note("Proposed " + BatchText.estimate(proposal.moves(), proposal.bytes(), proposal.seconds()) + ".");
    }
}
