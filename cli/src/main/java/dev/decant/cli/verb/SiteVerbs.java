package dev.decant.cli.verb;

import static dev.decant.cli.verb.ChangeSession.refuseIf;
import static java.util.stream.Collectors.joining;

import dev.decant.cli.terminal.Columns;
import dev.decant.cli.terminal.ExitCode;
import dev.decant.cli.terminal.Units;
import dev.decant.cli.verb.ProgressWatcher.Reading;
import dev.decant.client.Sites;
import dev.decant.server.FoundingPlan;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "site", description = "List the sites, add one, or give up one that is lost for good.", footer = """

        Examples:
          decant site list
          decant site add eu-north --nodes founding.json --wait
          decant site retire ap-south --dry-run""")
public final class SiteVerbs {
    private static final String JOINING = "joining";

    @Command(aliases = "ls", description = "List the sites, and up to when each one's writes are in all the others.")
    void list(@Mixin CommandSession session) {
        Sites sites = session.client().sites().execute();
        if (!sites.waitingFor().isEmpty()) {
            session.terminal().note("A retirement waits for " + String.join(", ", sites.waitingFor()) + ".");
        }
        session.show(sites, SiteVerbs::summary);
    }

    @Command(description = "Add a site whose processes are running. Needs every site.")
    void add(
            @Parameters(paramLabel = "SITE", description = "Its name.") String name,
            @Option(
                            names = "--nodes",
                            required = true,
                            paramLabel = "FILE",
                            description = "A founding.json that was rendered with the site in the topology.")
                    Path file,
            @Option(names = "--wait", description = "Wait until it serves. Ctrl-C stops only the watching.")
                    boolean waits,
            @Mixin ProgressWatcher watch,
            @Mixin ChangeSession change) {
        List<Sites.FirstNode> nodes = StorageOptions.parse(file, FoundingPlan.class).nodes().stream()
                .filter(it -> name.equals(it.site()))
                .map(it -> new Sites.FirstNode(it.name(), it.ring(), it.address(), it.rack()))
                .toList();
        if (nodes.isEmpty()) {
            throw ExitCode.USAGE.because(
                    file + " has no node in " + name + ": add the site to the topology, and render again");
        }
        var client = change.client();
        if (change.isDryRun()) {
            client.checkSite(name, nodes).execute();
        }
        if (change.proceedsTo("add site " + name + " with " + Units.count(nodes.size(), "node"))) {
            Sites sites = client.addSite(name, nodes).execute();
            if (waits) {
                sites = watch.until(
                        change,
                        client.sites(),
                        now -> !stateOf(name, now).equals(JOINING),
                        now -> new Reading(JOINING, null, null));
                if (!stateOf(name, sites).equals("active")) {
                    throw ExitCode.FAILED.because(
                            "site %s is %s, and will not serve".formatted(name, stateOf(name, sites)));
                }
            }
            change.show(sites, SiteVerbs::summary);
        }
    }

    /** Another server may not have heard of it yet. */
    private static String stateOf(String added, Sites sites) {
        return sites.sites().stream()
                .filter(it -> it.name().equals(added))
                .map(Sites.Member::state)
                .findFirst()
                .orElse(JOINING);
    }

    @Command(description = "Go on without these sites, for good. Needs all the others. Ctrl-C stops only the watching.")
    void retire(
            @Parameters(paramLabel = "SITE", arity = "1..*", description = "Every site that is lost.")
                    List<String> names,
            @Mixin ProgressWatcher watch,
            @Mixin ChangeSession.Destructive change) {
        var client = change.client();
        List<Sites.Member> leaving = client.sites().execute().sites().stream()
                .filter(it -> names.contains(it.name()))
                .toList();
        if (!leaving.stream().map(Sites.Member::name).toList().containsAll(names)) {
            throw ExitCode.REFUSED.because("there is no such site. `decant site list` names them");
        }
        change.rehearse(() -> refuseIf(
                names.contains(client.status().execute().site()), "a site cannot retire itself: ask one that remains"));
        String losses = Stream.concat(
                        leaving.stream().map(SiteVerbs::atRisk),
                        leaving.stream().flatMap(SiteVerbs::hosted))
                .collect(joining(", and "));
        if (!change.proceedsTo(
                "retire " + String.join(" and ", names) + ", which cannot be undone and may lose " + losses)) {
            return;
        }
        client.retireSites(names).execute();
        Sites after = watch.until(
                change,
                client.sites(),
                now -> now.sites().stream()
                        .noneMatch(
                                it -> names.contains(it.name()) && !it.state().equals("retired")),
                now -> new Reading(
                        "retiring",
                        null,
                        now.waitingFor().isEmpty() ? null : "waiting for " + String.join(", ", now.waitingFor())));
        change.terminal()
                .note("This may have lost " + losses
                        + ". What only some sites have of that reaches the others by itself.");
        change.show(after, SiteVerbs::summary);
    }

    private static String atRisk(Sites.Member site) {
        return site.replicatedUpTo() == null
                ? "any write that " + site.name() + " acknowledged"
                : "what " + site.name() + " acknowledged after " + site.replicatedUpTo();
    }

    private static Stream<String> hosted(Sites.Member site) {
        return site.hosts().stream()
                .map(placement ->
                        "what other sites wrote there to placement %s, or all its tables if it has no other site"
                                .formatted(placement));
    }

    private static Columns summary(Sites sites) {
        var columns = Columns.headed("SITE", "STATE", "REPLICATED UP TO");
        sites.sites().forEach(site -> columns.row(site.name(), site.state(), site.replicatedUpTo()));
        return columns;
    }
}
