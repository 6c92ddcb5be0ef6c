package dev.decant.cli.verb;

import dev.decant.cli.terminal.Columns;
import dev.decant.cli.terminal.ExitCode;
import dev.decant.cli.terminal.Units;
import dev.decant.client.Batch;
import dev.decant.client.DecantException.Refused;
import dev.decant.client.Status;
import dev.decant.client.Status.Member;
import dev.decant.client.Status.Ring;
import dev.decant.client.Status.Site;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "status",
        description = "Show the sites, placements, traffic and running batches.",
        footer = "%nExample:%n  decant status --site eu-west")
public final class StatusVerb implements Runnable {
    /** Sites report every few seconds, so news this old means trouble. */
    private static final double OLD_NEWS_SECONDS = 15;

    @Mixin
    private CommandSession session;

    @Override
    public void run() {
        Status seen = session.client().status().execute();
        if (seen.traffic() == null) {
            throw ExitCode.REFUSED.because("the status concerns all tables: use a token without a prefix");
        }
        session.show(
                seen, status -> String.join("\n\n", heading(status), sites(status), placements(status)) + batches());
    }

    private static String heading(Status status) {
        Status.Traffic traffic = status.traffic();
        return "As seen by %s%s%n%s requests/s, p99 %s ms to read and %s ms to write, moving %s MB/s"
                .formatted(
                        status.server(),
                        level(status.level()),
                        Units.decimal(traffic.requestsPerSecond()),
                        Units.decimal(traffic.readP99Millis()),
                        Units.decimal(traffic.writeP99Millis()),
                        Units.decimal(traffic.moveMbPerSecond()));
    }

    /** A server of release 0.6.0 tells of none. */
    private static String level(Status.@Nullable Level level) {
        return level == null ? "" : ", at " + LevelVerbs.inWords(level.current(), level.latest(), level.held());
    }

    /** Of its servers and movers. Where they differ, it names those that run each but the commonest. */
    private static @Nullable String releases(Site site) {
        Map<String, List<String>> names = site.processes().stream()
                .filter(member -> member.release() != null)
                .collect(Collectors.groupingBy(
                        Member::release, TreeMap::new, Collectors.mapping(Member::name, Collectors.toList())));
        return names.entrySet().stream()
                .max(Comparator.comparingInt(it -> it.getValue().size()))
                .map(most -> most.getKey()
                        + names.entrySet().stream()
                                .filter(it -> !it.getKey().equals(most.getKey()))
                                .map(it -> "; " + it.getKey() + ": " + String.join(", ", it.getValue()))
                                .collect(Collectors.joining()))
                .orElse(null);
    }

    private static String sites(Status status) {
        var columns = Columns.headed("SITE", "NEWS", "SERVERS", "MOVERS", "NODES", "RELEASE", "TROUBLE");
        for (Site site : status.sites()) {
            String news = site.newsAgeSeconds() == null ? "never" : Units.seconds(site.newsAgeSeconds()) + " old";
            columns.row(
                    site.name(),
                    news,
                    ready(site, "server"),
                    ready(site, "mover"),
                    nodes(site),
                    releases(site),
                    trouble(site));
        }
        return columns.toString();
    }

    private static boolean isOld(Site site) {
        return site.newsAgeSeconds() == null || site.newsAgeSeconds() > OLD_NEWS_SECONDS;
    }

    private static String ready(Site site, String role) {
        if (isOld(site)) {
            return "unknown";
        }
        List<Member> members = site.processes().stream()
                .filter(member -> member.role().equals(role))
                .toList();
        return members.stream().filter(Member::ready).count() + "/" + members.size() + " ready";
    }

    private static @Nullable String nodes(Site site) {
        int all = site.rings().stream().mapToInt(Ring::nodes).sum();
        int away = site.rings().stream()
                .mapToInt(ring -> ring.down().size() + ring.catchingUp().size())
                .sum();
        return all == 0 ? null : (all - away) + "/" + all + " up";
    }

    private static @Nullable String trouble(Site site) {
        if (isOld(site)) {
            return "no recent news: cut off, or down";
        }
        List<String> unready = site.processes().stream()
                .filter(member -> !member.ready())
                .map(Member::name)
                .toList();
        String all = Stream.concat(
                        named("not ready", unready),
                        site.rings().stream()
                                .flatMap(ring -> Stream.concat(
                                        trouble(ring),
                                        Stream.of(
                                                        named("full", ring.full()),
                                                        named("nearly full", ring.nearlyFull()),
                                                        named("slow", ring.slow()))
                                                .flatMap(some -> some))))
                .collect(Collectors.joining("; "));
        return all.isEmpty() ? null : all;
    }

    private static @Nullable Stream<String> trouble(Ring ring) {
        if (ring.down().isEmpty() && ring.catchingUp().isEmpty()) {
            return Stream.empty();
        }
        String risk = ring.failuresToOutage() == 0 ? "has lost a quorum" : "is one failure from an outage";
        return Stream.concat(
                Stream.concat(named("down", ring.down()), named("catching up", ring.catchingUp())),
                Stream.of("ring " + ring.name() + " " + risk));
    }

    private static Stream<String> named(String state, List<String> names) {
        return names.isEmpty() ? Stream.empty() : Stream.of(state + ": " + String.join(", ", names));
    }

    private static String placements(Status status) {
        var columns = Columns.headed("PLACEMENT", "USED, ALL SITES", "FREE, ALL SITES", "SITES AGREE UP TO");
        status.placements()
                .forEach(p ->
                        columns.row(p.name(), Units.bytes(p.usedBytes()), Units.bytes(p.freeBytes()), agreement(p)));
        return columns.toString();
    }

    private static String agreement(Status.Placement placement) {
        return placement.agreementWaitingFor() == null
                ? placement.agreedUpTo()
                : Objects.toString(placement.agreedUpTo(), "-") + ", waiting for " + placement.agreementWaitingFor();
    }

    private String batches() {
        try {
            List<Batch> unfinished = session.client().batches().list().execute().stream()
                    .filter(batch -> !batch.hasEnded())
                    .toList();
            return unfinished.isEmpty() ? "" : "\n\n" + BatchText.summary(unfinished);
        } catch (Refused notForThisToken) {
            return "";
        }
    }
}
