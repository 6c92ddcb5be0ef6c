package dev.decant.cli.verb;

import dev.decant.cli.terminal.Units;
import dev.decant.client.Background;
import dev.decant.server.api.RequestRules;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "background", description = "Hold or limit moves, compaction and reclaiming.", footer = """

                Examples:
                  decant background hold 5m
                  decant background set --max-rate 50MB/s
                  decant background set --finish-within 6h""")
public final class BackgroundVerbs {
    @Command(description = "Show the limits, and what is left of this site's hold.")
    void show(@Mixin CommandSession session) {
        session.show(session.client().background().get().execute(), BackgroundVerbs::describe);
    }

    @Command(description = "Stop this site's background work for a while. Moves that are mirroring go on.")
    void hold(
            @Parameters(paramLabel = "DURATION", description = "At most 10m. 0s ends a hold.") Duration length,
            @Mixin ChangeSession change) {
        change.rehearse(() -> RequestRules.hold(length));
        if (change.proceedsTo("hold this site's background work")) {
            change.show(change.client().background().hold(length).execute(), BackgroundVerbs::describe);
        }
    }

    @Command(description = "Replace the limits of every site. One that is left out is lifted.")
    void set(
            @Option(names = "--node-share", paramLabel = "PERCENT", description = "Of each storage node's cores.")
                    @Nullable
                    Long share,
            @Option(names = "--min-rate", paramLabel = "RATE", description = "Go this fast, whatever clients see.")
                    @Nullable
                    String least,
            @Option(
                            names = "--max-rate",
                            paramLabel = "RATE",
                            description = "Such as 50MB/s. Tables move at most this fast, all together.")
                    @Nullable
                    String most,
            @Option(
                            names = "--finish-within",
                            paramLabel = "DURATION",
                            description = "Set the least rate to what the running batches need, until they end.")
                    @Nullable
                    Duration finishWithin,
            @Mixin ChangeSession change) {
        var wanted = new Background.Wanted(rate(least), rate(most), share, finishWithin);
        change.rehearse(() -> RequestRules.limits(rate(least), rate(most), share, finishWithin));
        if (change.proceedsTo("replace the limits on background work")) {
            change.show(change.client().background().set(wanted).execute(), BackgroundVerbs::describe);
        }
    }

    private static @Nullable Long rate(@Nullable String given) {
        return given == null ? null : Units.parseRate(given);
    }

    private static String describe(Background.State state) {
        return "share of a node: %s\nleast rate:      %s\ngreatest rate:   %s\nthis site:       %s"
                .formatted(
                        state.nodeSharePercent() == null ? "as each node chooses" : state.nodeSharePercent() + "%",
                        describeRate(state.minBytesPerSecond()),
                        describeRate(state.maxBytesPerSecond()),
                        state.heldForMillis() == 0
                                ? "running"
                                : "held for " + (state.heldForMillis() + 999) / 1000 + "s more");
    }

    private static String describeRate(@Nullable Long bytesPerSecond) {
        return bytesPerSecond == null ? "none" : Units.bytes(bytesPerSecond) + "/s in each site";
    }
}
