package dev.decant.store.format;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What is known of a group. Holders are only ever added and admitted, so two views {@link #merge} in any order. A view that is
 * out of date costs only time: terms decide which answers count.
 *
 * @param placement its full name, or empty for a group of the catalog
 * @param cold whether its replicas trade the speed of reads for disk space
 * @param seats its replicas in each site: three, or fewer in a trial cluster
 * @param holders all that have ever been named, in the order of their ids
 * @param only the sites that hold it, for good, or none if every site does, also one that is added later. Any other site is a
 *     <em>guest</em>, and uses the replicas of the first of these that is not retired, its <em>host</em>
 * @param bucket where its replicas keep the rows of fills, if it is an archive's, and else empty. From format level 6 on
 */
public record Group(
        @Tag(1) long id,
        @Tag(2) String placement,
        @Tag(3) boolean cold,
        @Tag(4) int seats,
        @Tag(5) List<Holder> holders,
        @Tag(6) List<String> only,
        @Tag(7) String bucket) {
    public static final int FULL_SEATS = 3;

    /** The group of the catalog that all sites share. */
    public static final long CATALOG = 1;

    /** The ids of other groups are drawn at random, from here on. */
    public static final long FIRST_DRAWN = 1 << 16;

    /** In one site. */
    public static final int MOST_OF_BALLOTS = 64;

    private static final long FIRST_OF_BALLOTS = 1 << 12;

    public Group(long id, String placement, boolean cold, int seats, List<Holder> holders) {
        this(id, placement, cold, seats, holders, List.of(), "");
    }

    public boolean isArchive() {
        return !bucket.isEmpty();
    }

    /** The group of one site's own catalog, by the site's permanent number. */
    public static long catalogOfSite(int number) {
        return CATALOG + 1 + number;
    }

    /** One of the groups that hold a site's ballots. They are apart from its leases, which documents must never hold up. */
    public static long ballotsOfSite(int number, int index) {
        return FIRST_OF_BALLOTS + (long) number * MOST_OF_BALLOTS + index;
    }

    /** Those that the charter lists, the ballot groups included. */
    public static boolean isCatalog(long id) {
        return id < FIRST_DRAWN;
    }

    public static boolean isOfBallots(long id) {
        return id >= FIRST_OF_BALLOTS && isCatalog(id);
    }

    /** Whether it holds partitions of the catalog. */
    public static boolean hasLines(long id) {
        return id < FIRST_OF_BALLOTS;
    }

    public static String nameOf(long id) {
        return HexFormat.of().toHexDigits(id, 14);
    }

    /** With fewer than three replicas, all are needed. */
    public int quorum() {
        return Math.min(2, seats);
    }

    public List<String> sites() {
        return holders.stream().map(Holder::site).distinct().toList();
    }

    /** Whether the site has replicas of its own, or is to get them. */
    public boolean isIn(String site) {
        return only.isEmpty() || only.contains(site);
    }

    public Optional<Holder> holder(ReplicaId replica) {
        return holders.stream().filter(it -> it.id().equals(replica)).findFirst();
    }

    /** The seat's admitted holder of the highest rank. */
    public Holder admitted(String site, int seat) {
        for (int i = holders.size() - 1; i >= 0; i--) {
            Holder holder = holders.get(i);
            if (holder.admitted() && holder.seat() == seat && holder.site().equals(site)) {
                return holder;
            }
        }
        throw new IllegalStateException("group " + nameOf(id) + " has no seat " + seat + " in " + site);
    }

    public boolean isSuperseded(ReplicaId replica) {
        return admitted(replica.site(), replica.seat()).id().rank() > replica.rank();
    }

    /** Those of a site that may be voting: each seat's admitted holder, and any successors that are not admitted yet. */
    public List<Holder> candidatesIn(String site) {
        List<Holder> candidates = new ArrayList<>(seats);
        for (Holder holder : holders) {
            if (holder.site().equals(site) && !isSuperseded(holder.id())) {
                candidates.add(holder);
            }
        }
        return candidates;
    }

    /** Where a site's replicas are, or are going: each seat's holder of the highest rank, by seat. */
    public List<Holder> latestIn(String site) {
        Map<Integer, Holder> latest = new TreeMap<>();
        holders.stream().filter(it -> it.site().equals(site)).forEach(it -> latest.put(it.seat(), it));
        return List.copyOf(latest.values());
    }

    public Group merge(List<Holder> others) {
        Map<ReplicaId, Holder> all = new TreeMap<>();
        Stream.concat(holders.stream(), others.stream())
                .forEach(it -> all.merge(it.id(), it, (one, other) -> one.admitted() ? one : other));
        return new Group(id, placement, cold, seats, List.copyOf(all.values()), only, bucket);
    }
}
