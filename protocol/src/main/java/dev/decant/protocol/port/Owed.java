package dev.decant.protocol.port;

import dev.decant.protocol.row.Storage;
import java.util.List;

/**
 * What a table's live storages must show that they still have, for as long as it has another copy. Old disks need not show any
 * sign of their age, and that copy may have what they lack.
 *
 * @param storage the id of the one to which the site last switched. It owes all that the earlier copies had then
 * @param switchRank the key of the order that switched to it, or empty
 * @param collected 0, or the markers' floor. A storage from before a collection owes the markers that it had then
 * @param former the site's earlier primaries that remain, the latest first
 */
public record Owed(String storage, String switchRank, long collected, List<Former> former) {

    /** @param switchRank empty unless the site has switched to it since it last became the primary */
    public record Former(Storage storage, String switchRank) {}

    /** Those that have all that is owed: back to the site's switch before this one, whose storage owes the rest in turn. */
    public List<Former> sources() {
        long passedOver =
                former.stream().takeWhile(it -> it.switchRank.isEmpty()).count();
        return former.stream().limit(passedOver + 1).toList();
    }

    public Owed by(Former earlier) {
        return new Owed(
                earlier.storage.id(),
                earlier.switchRank,
                collected,
                former.subList(former.indexOf(earlier) + 1, former.size()));
    }

    public Owed markersOnly() {
        return new Owed(storage, "", collected, List.of());
    }
}
