package dev.decant.cli.verb;

import dev.decant.cli.terminal.Units;
import dev.decant.client.PlanTerms;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What plans and policies alike may be narrowed down by. */
class ScopeOptions {
    @Option(
            names = {"--prefix", "--table-prefix"},
            paramLabel = "PREFIX",
            description = "Only tables whose names start so.")
    private @Nullable String prefix;

    @Option(
            names = "--cooldown",
            paramLabel = "DURATION",
            description =
                    "Leave alone what has moved within this time (default: 7d for an archive or rebalance policy).")
    private @Nullable Duration cooldown;

    @Option(names = "--retain", paramLabel = "DURATION", description = "Keep the old copies so long (default 24h).")
    private @Nullable Duration retain;

    PlanTerms narrow(PlanTerms terms) {
        return terms.tablePrefix(prefix).cooldown(cooldown).retain(retain);
    }

    static final class OfPlan extends ScopeOptions {
        @Option(
                names = "--max-bytes",
                paramLabel = "SIZE",
                description = "The most that its tables may have together, such as 10TB.")
        private @Nullable String most;

        @Override
        PlanTerms narrow(PlanTerms terms) {
            return super.narrow(terms).maxBytes(Units.parseSize(most));
        }
    }
}
