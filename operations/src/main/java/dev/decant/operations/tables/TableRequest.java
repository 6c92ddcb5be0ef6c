package dev.decant.operations.tables;

import dev.decant.protocol.catalog.TableHome;
import dev.decant.protocol.row.Storage;
import java.util.Optional;

/**
 * What a creation asks for.
 *
 * @param separator see {@link Storage}
 * @param versionFloor see {@link dev.decant.protocol.catalog.Order}. A table that is there cannot be given one, and is refused. A restore may
 *     begin only when a repeat of the call shows a primary, as no write can then be below the floor
 * @param home a site, or {@link TableHome#ANY}. Without one, a new table gets the first of its placement's sites
 * @param restore see {@link dev.decant.protocol.catalog.Order}
 */
public record TableRequest(
        String placement, int shards, String separator, long versionFloor, Optional<String> home, String restore) {
    public TableRequest(String placement, int shards, String separator, long versionFloor, Optional<String> home) {
        this(placement, shards, separator, versionFloor, home, "");
    }

    public TableRequest(String placement, int shards, String separator, long versionFloor) {
        this(placement, shards, separator, versionFloor, Optional.empty());
    }

    TableRequest from(String source) {
        return new TableRequest(placement, shards, separator, versionFloor, home, source);
    }

    /** @param site empty for a table without a home */
    boolean allowsHome(String site) {
        return home.stream().allMatch(TableHome.nameOf(site)::equals);
    }

    boolean isMetBy(Storage storage) {
        return storage.fits(placement, shards) && storage.separator().equals(separator);
    }
}
