package dev.decant.store.format;

import dev.decant.protocol.level.FormatLevel;
import dev.decant.protocol.port.Unavailable;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What a process must know before it can read the catalog. Every node keeps it on its disk, and tells it to any who ask.
 *
 * @param cluster random, not 0, and made once, by {@code decant init}
 * @param sites all that there have ever been. A site's index is its permanent number
 * @param catalogs the group that all sites share, and each site's own, with its ballot groups
 * @param foundedAt the {@linkplain FormatLevel#field field} of the format level that the cluster began with
 * @param floor that of the level which a program must know, or nodes refuse its calls. It rises before the cluster's level does.
 *     Release 0.6.0 cannot read a charter that has one, so its nodes cannot open a folder whose note has it
 */
public record Charter(
        @Tag(1) long cluster,
        @Tag(2) List<String> sites,
        @Tag(3) List<Group> catalogs,
        @Tag(4) List<Fence> fences,
        @Tag(5) int foundedAt,
        @Tag(6) int floor) {
    /** The layout of a node's folders, which their files {@code identity} name. What lies in them goes by the {@link FormatLevel}. */
    public static final int FORMAT = 3;

    /**
     * Sites that all others have given up together. It means nothing to a site that it names, or one of two sites that were
     * retired together could come to shut out the other.
     */
    public record Fence(@Tag(1) List<String> sites) {}

    /** A part of a charter, which says nothing of levels. */
    public Charter(long cluster, List<String> sites, List<Group> catalogs, List<Fence> fences) {
        this(cluster, sites, catalogs, fences, 0, 0);
    }

    /** Why a program that knows no level above {@code known} is refused. */
    public static String needsLaterRelease(int floor, int known) {
        return "the cluster needs format level %d, and this program knows none above %d: run a later release"
                .formatted(floor, known);
    }

    /** A rise does not wait for a retired site, which may be a cluster of its own by now, so it must not spread there. */
    public int floorFor(String site, String seenFrom) {
        return isFenced(site, seenFrom) ? foundedAt : floor;
    }

    public Charter withFloor(int higher) {
        return new Charter(cluster, sites, catalogs, fences, foundedAt, higher);
    }

    public long catalogOf(String site) {
        return Group.catalogOfSite(numberOf(site));
    }

    /** Those that hold the site's ballots. The list never changes: two lists would give quorums that do not meet. */
    public List<Long> ballotGroupsOf(String site) {
        int number = numberOf(site);
        return catalogs.stream()
                .map(Group::id)
                .filter(id -> id >= Group.ballotsOfSite(number, 0) && id < Group.ballotsOfSite(number + 1, 0))
                .sorted()
                .toList();
    }

    public int numberOf(String site) {
        int number = sites.indexOf(site);
        if (number < 0) {
            throw new Unavailable("the cluster has no site " + site + ", only " + String.join(", ", sites));
        }
        return number;
    }

    /** Not one whose adding was given up after it had got its number. */
    public boolean has(String site) {
        return sites.contains(site) && catalogs.stream().anyMatch(it -> it.id() == catalogOf(site));
    }

    /** With the sites that the other has besides, and their replicas of the catalog. */
    public Charter withSitesOf(Charter other) {
        Map<Long, Group> all = new TreeMap<>();
        Stream.concat(catalogs.stream(), other.catalogs.stream())
                .forEach(it -> all.merge(it.id(), it, (own, theirs) -> own.merge(theirs.holders())));
        return new Charter(
                cluster,
                other.sites.size() > sites.size() ? other.sites : sites,
                List.copyOf(all.values()),
                fences,
                foundedAt,
                floor);
    }

    public boolean isFenced(String site, String seenFrom) {
        for (Fence fence : fences) {
            if (fence.sites.contains(site) && !fence.sites.contains(seenFrom)) {
                return true;
            }
        }
        return false;
    }

    public Group catalog(long id) {
        return catalogs.stream()
                .filter(it -> it.id() == id)
                .findFirst()
                .orElseThrow(() -> new Unavailable("the charter has no group " + id));
    }

    public Charter with(List<Fence> more) {
        return new Charter(
                cluster,
                sites,
                catalogs,
                Stream.concat(fences.stream(), more.stream()).distinct().toList(),
                foundedAt,
                floor);
    }

    /** The holders that have been named since their groups were made. */
    public List<Holder> successors() {
        return catalogs.stream()
                .flatMap(it -> it.holders().stream())
                .filter(it -> it.id().rank() > 0)
                .toList();
    }

    /** Those of groups and sites that it does not know are left out. */
    public Charter withHolders(List<Holder> more) {
        return new Charter(
                cluster,
                sites,
                catalogs.stream()
                        .map(group -> group.merge(more.stream()
                                .filter(it -> it.id().group() == group.id()
                                        && group.sites().contains(it.site()))
                                .toList()))
                        .toList(),
                fences,
                foundedAt,
                floor);
    }
}
