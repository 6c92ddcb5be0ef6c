package dev.decant.protocol.sites;

import dev.decant.protocol.Safeguard;
import dev.decant.protocol.sites.SiteFact.Stage;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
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
 * @param all the configured sites and the added ones, retired or not
 */
public record SiteFacts(String site, List<String> all, List<SiteFact> facts) {

    SiteFacts with(Collection<SiteFact> more) {
        List<SiteFact> merged =
                Stream.concat(facts.stream(), more.stream()).distinct().toList();
        // Only some configurations list an added site, and all processes must have the sites in one order.
        List<String> added = merged.stream()
                .filter(it -> it.stage().compareTo(Stage.ADDED) >= 0)
                .map(SiteFact::site)
                .distinct()
                .sorted(Comparator.comparingInt((String it) -> retiredBefore(it, merged))
                        .thenComparing(Comparator.naturalOrder()))
                .toList();
        return new SiteFacts(
                site,
                Stream.concat(all.stream().filter(it -> !added.contains(it)), added.stream())
                        .toList(),
                merged);
    }

    /**
     * How many were retired when it was first counted. An added site becomes the first only by a later retirement, so no newer one goes
     * before it, and takes over its work while it lives.
     */
    private static int retiredBefore(String added, List<SiteFact> facts) {
        return facts.stream()
                .filter(it -> it.site().equals(added) && it.stage() == Stage.COUNTED)
                .mapToInt(it -> it.leaving().size())
                .min()
                .orElse(Integer.MAX_VALUE);
    }

    /** That a new site has come so far. */
    SiteFact reaching(String added, Stage stage) {
        return new SiteFact(added, stage, stage == Stage.ACTIVE ? List.of() : retired());
    }

    public boolean hasReached(String other, Stage stage) {
        return facts.stream()
                .anyMatch(it -> it.site().equals(other) && it.stage().compareTo(stage) >= 0);
    }

    public boolean isJoining(String other) {
        return hasReached(other, Stage.ADDED) && !hasReached(other, Stage.ACTIVE);
    }

    /** Moves do not wait for a new site while it makes its first copy, which may take days. */
    boolean counts(String other) {
        return other.equals(site) || !hasReached(other, Stage.ADDED) || hasReached(other, Stage.COUNTED);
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

    /** Whether a retirement is under way that this site has a part in. */
    public boolean isRetiring() {
        return !awaited().isEmpty() || next().isPresent();
    }

    /** What this site says next. */
    Optional<SiteFact> next() {
        return agreeOrFence().or(this::endCircle);
    }

    /**
     * Sites that were each told to retire another wait for each other in a circle. The first of them then also retires those that it
     * waits for, as an operator has ordered in a site that it has given up. Taken in turn, the orders could have ended the same way.
     */
    private Optional<SiteFact> endCircle() {
        List<String> circle = awaitedInTurn();
        boolean isFirst = !circle.isEmpty() && circle.get(0).equals(site);
        return isFirst
                        && circle.stream()
                                .map(this::seenFrom)
                                .allMatch(it -> it.agreeOrFence().isEmpty()
                                        && it.awaitedInTurn().contains(site))
                ? Optional.of(agreeTo(awaited()))
                : Optional.empty();
    }

    /** Those whose agreement this site waits for, those that they wait for, and so on, sorted. */
    private List<String> awaitedInTurn() {
        Set<String> found = new TreeSet<>();
        Queue<String> asking = new ArrayDeque<>(List.of(site));
        while (!asking.isEmpty()) {
            awaited(Stage.AGREED, said(asking.remove(), Stage.AGREED)).stream()
                    .filter(found::add)
                    .forEach(asking::add);
        }
        return List.copyOf(found);
    }

    private SiteFacts seenFrom(String other) {
        return new SiteFacts(other, all, facts);
    }

    /**
     * It fences only what all the rest have agreed to, since a fence may spread to them. But a new site that is not counted yet has
     * nothing to lose by that, and its catalog may be unable to join, and so to agree, until the fence has spread to it.
     */
    private Optional<SiteFact> agreeOrFence() {
        List<String> leaving = leaving();
        return facts.stream()
                .filter(it -> !leaving.contains(it.site()) && !it.leaving().contains(site))
                .filter(it -> !leaving.containsAll(it.leaving()))
                .findFirst()
                .map(it -> agreeTo(it.leaving()))
                .or(() -> Optional.of(new SiteFact(site, Stage.FENCED, leaving))
                        .filter(it -> !leaving.isEmpty()
                                && !facts.contains(it)
                                && awaited(Stage.AGREED, leaving).stream().noneMatch(this::counts)));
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
