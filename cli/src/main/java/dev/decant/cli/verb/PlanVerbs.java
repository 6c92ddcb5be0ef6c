package dev.decant.cli.verb;

import dev.decant.client.Batches.Proposal;
import dev.decant.client.Call;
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
                  decant plan drain hot --to cold > drain.plan
                  decant apply drain.plan""")
public final class PlanVerbs {
    @Command(description = "Even out the placements' disks.")
    void rebalance(@Mixin CommandSession session) {
        print(session, session.client().batches().planRebalance());
    }

    @Command(name = "split-hot", description = "Give more shards to tables whose shards are too large or too busy.")
    void splitHot(@Mixin CommandSession session) {
        print(session, session.client().batches().planSplitHot());
    }

    @Command(description = "Move tables that nobody uses to cold storage.")
    void archive(
            @Option(
                            names = "--idle",
                            paramLabel = "DURATION",
                            defaultValue = "30d",
                            description = "Unused for so long (default 30d).")
                    Duration idle,
            @Option(names = "--to", paramLabel = "PLACEMENT", description = "Where to (default: a cold placement).")
                    String to,
            @Mixin CommandSession session) {
        print(session, session.client().batches().planArchive(idle, to));
    }

    @Command(description = "Move every table off a placement.")
    void drain(
            @Parameters(paramLabel = "PLACEMENT", description = "Its name.") String placement,
            @Option(
                            names = "--to",
                            paramLabel = "PLACEMENT",
                            description = "Where to (default: wherever there is room).")
                    String to,
            @Mixin CommandSession session) {
        print(session, session.client().batches().planDrain(placement, to));
    }

    private static void print(CommandSession session, Call<Proposal> call) {
        Proposal proposal = call.execute();
        session.show(proposal, p -> p.plan().stripTrailing());
        session.terminal()
                .note("Proposed " + BatchText.estimate(proposal.moves(), proposal.bytes(), proposal.seconds()) + ".");
    }
}
