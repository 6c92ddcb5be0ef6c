package dev.decant.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Collection;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.UUID;

/**
 * How a ring's schema says who is retired. A <em>marker</em> is an empty keyspace whose replication names a set of sites,
 * which every site outside the set has agreed to give up. It means nothing to the sites in the set, so it may spread anywhere.
 */
public final class FenceMarkers {
    /** No placement's keyspace begins so. */
    private static final String PREFIX = "decant__fence_";

    /** Earlier releases made one for each site, under a name that a placement could have too. */
    private static final String EARLIER_PREFIX = "decant_retired_";

    private FenceMarkers() {}

    public static String nameOf(Collection<String> sites) {
        UUID digest =
                UUID.nameUUIDFromBytes(String.join(" ", new TreeSet<>(sites)).getBytes(UTF_8));
        return PREFIX + digest.toString().replace("-", "");
    }

    /** @param keyspaces each with the sites that its replication names */
    public static SortedSet<String> retiredFor(String site, Map<String, Set<String>> keyspaces) {
        SortedSet<String> retired = new TreeSet<>();
        keyspaces.forEach((keyspace, sites) -> {
            if (isMarker(keyspace, sites) && !sites.contains(site)) {
                retired.addAll(sites);
            }
        });
        return retired;
    }

    /** Whether it is a keyspace of Decant's in which the site keeps rows, and one of the others does too. */
    public static boolean isShared(String keyspace, Set<String> sites, String site, Collection<String> others) {
        return keyspace.startsWith("decant_")
                && !isMarker(keyspace, sites)
                && sites.contains(site)
                && others.stream().anyMatch(sites::contains);
    }

    private static boolean isMarker(String keyspace, Set<String> sites) {
        return keyspace.startsWith(PREFIX)
                || (sites.size() == 1
                        && keyspace.equals(
                                EARLIER_PREFIX + plain(sites.iterator().next())));
    }

    /** A site's name as a part of a keyspace's. */
    public static String plain(String site) {
        return site.toLowerCase(Locale.ROOT).replaceAll("[^a-z0-9]", "_");
    }
}
