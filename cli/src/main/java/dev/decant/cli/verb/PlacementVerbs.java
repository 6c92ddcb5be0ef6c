package dev.decant.cli.verb;

import dev.decant.cli.terminal.Columns;
import dev.decant.cli.terminal.ExitCode;
import dev.decant.cli.terminal.Units;
import dev.decant.client.Call;
import dev.decant.client.Placements.Placement;
import dev.decant.server.api.RequestRules;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "placement", description = "List, add and remove the places where tables live.", footer = """

                Examples:
                  decant placement add archive --ring cold --bucket main
                  decant placement add europe --ring hot --sites eu-west
                  decant plan drain archive | decant apply - --wait
                  decant placement remove archive""")
public final class PlacementVerbs {
    @Command(aliases = "ls", description = "List placements, with this site's disk use.")
    void list(@Mixin CommandSession session) {
        session.show(session.client().placements().list().execute(), PlacementVerbs::summary);
    }

    @Command(description = "Add a placement while the cluster runs.")
    void add(
            @Parameters(paramLabel = "PLACEMENT", description = "Its name.") String name,
            @Option(
                            names = "--ring",
                            paramLabel = "RING",
                            required = true,
                            description = "The pool of storage nodes that holds it, as the topology names it.")
                    String ring,
            @Option(
                            names = "--profile",
                            paramLabel = "hot|cold|archive",
                            description = "Tuned for speed (default), for size, or an archive, which needs --bucket.")
                    @Nullable
                    String given,
            @Option(
                            names = "--bucket",
                            paramLabel = "BUCKET",
                            description = "Make it an archive, which keeps documents in this bucket of the topology.")
                    @Nullable
                    String bucket,
            @Option(
                            names = "--sites",
                            paramLabel = "SITE",
                            split = ",",
                            description =
                                    "Store its tables only in these (default: every site). The others use the first.")
                    @Nullable
                    List<String> sites,
            @Mixin ChangeSession change) {
        var placements = change.client().placements();
        String profile = Objects.requireNonNullElse(given, bucket == null ? "hot" : "archive");
        if (bucket != null && !profile.equals("archive")) {
            throw ExitCode.USAGE.because("a placement with --bucket has the profile archive");
        }
        change.rehearse(() -> RequestRules.placement(name, ring, profile, sites, bucket));
        if (change.proceedsTo("add the " + profile + " placement " + name + " on ring " + ring
                + (sites == null ? "" : " in " + String.join(", ", sites)))) {
            Call<Placement> inAnyProfile =
                    sites == null ? placements.add(name, ring, profile) : placements.add(name, ring, profile, sites);
            change.show(
                    (bucket == null ? inAnyProfile : placements.addArchive(name, ring, bucket, sites)).execute(),
                    added -> summary(List.of(added)));
        }
    }

    @Command(description = "Remove a placement that is drained and purged.")
    void remove(
            @Parameters(paramLabel = "PLACEMENT", description = "Its name.") String name,
            @Mixin ChangeSession.Destructive change) {
        var placements = change.client().placements();
        Placement placement = placements.list().execute().stream()
                .filter(p -> p.name().equals(name))
                .findAny()
                .orElseThrow(() -> ExitCode.REFUSED.because("there is no placement " + name));
        if (change.isDryRun() && placement.tables() > 0) {
            throw ExitCode.REFUSED.because(
                    name + " holds " + Units.count(placement.tables(), "table") + ". See: decant plan drain " + name);
        }
        if (change.proceedsTo("remove the placement " + name)) {
            change.show(placements.remove(name).execute(), removed -> summary(List.of(removed)));
        }
    }

    private static Columns summary(List<Placement> placements) {
        var columns = Columns.headed(
                "PLACEMENT",
                "RING",
                "STATE",
                "TABLES",
                "DATA",
                "USED, THIS SITE",
                "FREE, THIS SITE",
                "SITES",
                "PROFILE");
        for (Placement p : placements) {
            columns.row(
                    p.name(),
                    p.ring(),
                    p.state(),
                    p.tables(),
                    Units.bytes(p.bytes()),
                    Units.bytes(p.usedBytes()),
                    Units.bytes(p.freeBytes()),
                    p.sites() == null ? "all" : String.join(",", p.sites()),
                    p.bucket() == null ? p.profile() : "archive in " + p.bucket());
        }
        return columns;
    }
}
