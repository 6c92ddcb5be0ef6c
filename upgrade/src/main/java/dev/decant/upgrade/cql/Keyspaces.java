package dev.decant.upgrade.cql;

import dev.decant.protocol.row.PlacementName;
import java.util.Locale;

/** The keyspaces' names. A site is a datacenter of the same name. */
final class Keyspaces {
    static final String PREFIX = "decant_";
    static final String CATALOG = PREFIX + "catalog";
    static final int REPLICAS = 3;

    private Keyspaces() {}

    /** The part of the catalog that only this site has. */
    static String catalogOf(String site) {
        return CATALOG + "_" + site.toLowerCase(Locale.ROOT).replaceAll("[^a-z0-9]", "_");
    }

    /** By either of its names. */
    static String ofPlacement(String placement) {
        return PREFIX + PlacementName.shorten(placement).replace('-', '_');
    }
}
