package dev.decant.operations.backup;

import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.rounds.SavedCell;
import dev.decant.protocol.rounds.SiteCounts;
import dev.decant.store.backup.BackupCalls;
import dev.decant.store.format.Tag;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * A point, as its bucket has it.
 *
 * @param cluster whose counts of seconds the rows' deadlines go by
 * @param site the number of the site that saved it
 * @param counts of each site by its number, when the point began
 * @param tables in the order of their names
 */
record PointManifest(
        @Tag(1) long cluster,
        @Tag(2) int site,
        @Tag(3) List<Count> counts,
        @Tag(4) List<Entry> tables) {
    record Count(@Tag(1) int site, @Tag(2) long seconds) {}

    /**
     * @param greatestMicros of all timestamps in its rows
     * @param chain its folder
     * @param manifest the name of its {@link ChainManifest} in that folder
     * @param hasAllMarkers whether the table is known never to have collected deletions. Release 0.7.0 did not say
     */
    record Entry(
            @Tag(1) String name,
            @Tag(2) int incarnation,
            @Tag(3) String separator,
            @Tag(4) long greatestMicros,
            @Tag(5) String chain,
            @Tag(6) String manifest,
            @Tag(64) boolean hasAllMarkers) {
        TableRef ref() {
            return TableRef.of(name, incarnation);
        }
    }

    static PointManifest of(SiteCounts.Now began, List<Entry> tables) {
        return new PointManifest(
                began.cluster().id(),
                began.cluster().ownSite(),
                IntStream.range(0, began.cluster().sites().size())
                        .mapToObj(it -> new Count(it, began.of(it)))
                        .toList(),
                tables.stream().sorted(Comparator.comparing(Entry::name)).toList());
    }

    PointManifest onlyOf(Set<TableRef> some) {
        return with(tables.stream().filter(it -> some.contains(it.ref())).toList());
    }

    /** The same point, as far as these of its tables go. */
    PointManifest with(List<Entry> some) {
        return new PointManifest(cluster, site, counts, some);
    }

    Optional<Entry> table(String name) {
        return tables.stream().filter(it -> it.name.equals(name)).findFirst();
    }

    /** By the rule of {@link SavedCell#in}. */
    List<BackupCalls.Recount> recounts(SiteCounts.Now now, List<String> retired) {
        int own = now.cluster().ownSite();
        return counts.stream()
                .filter(it -> SavedCell.isOtherCount(cluster, it.site, site, now, retired))
                .map(it -> new BackupCalls.Recount(it.site, it.seconds, own, now.of(own)))
                .toList();
    }
}
