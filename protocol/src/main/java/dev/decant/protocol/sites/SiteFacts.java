package dev.decant.protocol.sites;

import dev.decant.protocol.Safeguard;
import dev.decant.protocol.sites.SiteFact.Stage;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The merge: what the facts about retirements mean to one site.
 *
 * <pre>
 * a set of sites is retired = every site outside the set has fenced all of it
 * </pre>
 *
 * <p>So nobody goes on without a site while a purge could still reach it, or its facts could reach them. That needs no
 * majority: two sides that retire each other become two clusters, and neither can harm the other.
 *
 * @param all the configured sites, retired or not
 */
public record SiteFacts(String site, List<String> all, List<SiteFact> facts) {

    SiteFacts with(Collection<SiteFact> more) {
        return new SiteFacts(
                site,
                all,
                Stream.concat(facts.stream(), more.stream()).distinct().toList());
    }

    /** It only grows. */
    public List<String> retired() {
        Stage needed = Safeguard.FENCE_BEFORE_RETIRING.holds() ? Stage.FENCED : Stage.AGREED;
        return union(facts.stream()
                .filter(it -> !it.leaving().contains(site)
                        && awaited(needed, it.leaving()).isEmpty()));
    }

    /** Those that this site has agreed to retire, whether or not that is done. */
    public List<String> leaving() {
        return said(site, Stage.AGREED);
    }

    /** The sites that the retirement under way waits for, if there is one. */
    public List<String> awaited() {
        if (retired().containsAll(leaving())) {
            return List.of();
        }
        List<String> silent = awaited(Stage.AGREED, leaving());
        return silent.isEmpty() ? awaited(Stage.FENCED, leaving()) : silent;
    }

    /** What this site says next. It fences only what all the rest have agreed to, since a fence may spread to them. */
    Optional<SiteFact> next() {
        List<String> leaving = leaving();
        return facts.stream()
                .filter(it -> !leaving.contains(it.site()) && !it.leaving().contains(site))
                .filter(it -> !leaving.containsAll(it.leaving()))
                .findFirst()
                .map(it -> agreeTo(it.leaving()))
                .or(() -> Optional.of(new SiteFact(site, Stage.FENCED, leaving))
                        .filter(it -> !leaving.isEmpty()
                                && !facts.contains(it)
                                && awaited(Stage.AGREED, leaving).isEmpty()));
    }

    SiteFact agreeTo(Collection<String> more) {
        return new SiteFact(
                site,
                Stage.AGREED,
                Stream.concat(leaving().stream(), more.stream())
                        .distinct()
                        .sorted()
                        .toList());
    }

    List<SiteFact> own() {
        return facts.stream().filter(it -> it.site().equals(site)).toList();
    }

    private List<String> awaited(Stage stage, List<String> leaving) {
        return all.stream()
                .filter(other -> !leaving.contains(other))
                .filter(other -> Safeguard.EVERY_SITE_FENCES.holds() || other.equals(site))
                .filter(other -> !said(other, stage).containsAll(leaving))
                .toList();
    }

    /** Over all of its facts, since two of its processes may each have spoken without knowing of the other. */
    private List<String> said(String by, Stage stage) {
        return union(
                facts.stream().filter(it -> it.site().equals(by) && it.stage().compareTo(stage) >= 0));
    }

    private static List<String> union(Stream<SiteFact> facts) {
        return facts.flatMap(it -> it.leaving().stream()).distinct().sorted().toList();
    }
}
