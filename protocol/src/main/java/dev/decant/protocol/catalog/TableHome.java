package dev.decant.protocol.catalog;

import dev.decant.protocol.RequestRefused;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The merge: what the facts of one incarnation say about which site decides its conditions.
 *
 * <pre>
 * a site decides = the greatest claim names it, and is open
 * a claim opens  = every remaining site has yielded to it, and its site has then taken all that they have
 * </pre>
 *
 * <p>The claim that a table is created with is open from the start. An operator's call for a table without a home, and the succession
 * of a retired home, are each a later claim. A rival claim that surfaces late only leads to one more change of the same kind.
 *
 * @param first the home that the table was created with, or empty
 */
public record TableHome(String first, List<Fact.OfHome> facts) {
    /** What operators call the home of a table in which every site decides for itself. */
    public static final String ANY = "any";

    public static final TableHome NONE = new TableHome("", List.of());

    public HomeClaim latest() {
        return greatest(facts.stream());
    }

    /** A site, or {@link #ANY}. It stays what it was until a new claim is open. */
    public String shown() {
        return nameOf(greatest(facts.stream().filter(it -> it.stage() == Fact.OfHome.Stage.OPENED))
                .site());
    }

    public static String nameOf(String site) {
        return site.isEmpty() ? ANY : site;
    }

    private HomeClaim greatest(Stream<Fact.OfHome> some) {
        // A claim 0 that names another site is of a creation that has lost its race.
        return some.map(Fact.OfHome::claim)
                .filter(it -> it.number() > 0)
                .max(Comparator.naturalOrder())
                .orElse(new HomeClaim(0, first));
    }

    public boolean isOpen() {
        return latest().number() == 0
                || ofLatest(Fact.OfHome.Stage.OPENED).findAny().isPresent();
    }

    /**
     * Whether the latest claim's site may decide. A table's very first home need not pause: until it is shown, nothing is promised
     * between sites. Any rival that has opened has had this site's yield, and so is known here.
     */
    public boolean isDeciding() {
        HomeClaim latest = latest();
        return isOpen()
                || (first.isEmpty()
                        && latest.number() == 1
                        && facts.stream().allMatch(it -> it.claim().equals(latest)));
    }

    /** Whether the site may have decided under an earlier claim. */
    public boolean mayHaveDecided(String site) {
        return first.isEmpty()
                || first.equals(site)
                || facts.stream().anyMatch(it -> it.claim().site().equals(site));
    }

    /** Those of the sites that have yet to yield to the latest claim. */
    public List<String> awaited(List<String> sites) {
        return sites.stream()
                .filter(site -> ofLatest(Fact.OfHome.Stage.YIELDED)
                        .noneMatch(it -> it.sites().contains(site)))
                .toList();
    }

    /** Whether the latest claim's site has taken all that the others have since those sites were retired. */
    public boolean hasOutlived(List<String> retired) {
        return retired.isEmpty()
                || ofLatest(Fact.OfHome.Stage.OPENED).anyMatch(it -> it.sites().containsAll(retired));
    }

    /** The same for any site, which then may patch. One that is not the home says so under {@link #claimOfGuest}. */
    public boolean hasOutlived(String site, List<String> retired) {
        return retired.isEmpty()
                || facts.stream()
                        .anyMatch(it -> it.stage() == Fact.OfHome.Stage.OPENED
                                && it.claim().site().equals(site)
                                && it.sites().containsAll(retired));
    }

    /** No release takes it for a claim to be the home, unless the table was created with that home. */
    public static HomeClaim claimOfGuest(String site) {
        return new HomeClaim(0, site);
    }

    private Stream<Fact.OfHome> ofLatest(Fact.OfHome.Stage stage) {
        HomeClaim latest = latest();
        return facts.stream().filter(it -> it.stage() == stage && it.claim().equals(latest));
    }

    /** The tables of a site that was named like {@link #ANY} would lose their home, and conditions could have a winner in each site. */
    public static void requireFitForASite(String name) {
        if (name.equals(ANY)) {
            throw new RequestRefused(
                    RequestRefused.Kind.INVALID,
                    "invalid-site",
                    "no site may be named " + ANY + ", as that word gives a table no home: choose another name");
        }
    }
}
