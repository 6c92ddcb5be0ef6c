package dev.decant.protocol.documents;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.row.DocumentVersion;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.sites.SiteRegistry;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** The catalog's record of the groups that have lost more disks than they survive, and of the writes that no loss can have taken. */
public record LostWrites(MetadataStore metadata) {
    private static final MetadataPartition GROUPS = MetadataPartition.everywhere("lost-writes");
    private static final MetadataPartition TABLES = MetadataPartition.everywhere("whole-below");
    private static final int PAGE_LINES = 1000;

    /** All losses, as one reading found them. */
    record Reading(Losses all, List<MetadataRow> ofGroups) {
        Losses in(Storage storage) {
            Set<Long> groups = storage.runs().stream().map(Storage.Run::group).collect(Collectors.toSet());
            return Losses.of(
                    List.of(),
                    ofGroups.stream()
                            .filter(it -> groups.contains(
                                    HexFormat.fromHexDigitsToLong(it.key().split(" ", 2)[0])))
                            .toList());
        }

        boolean spares(WholeBelow whole, Storage storage) {
            return whole.storage().equals(storage.id()) && whole.ofItsGroups().equals(in(storage));
        }
    }

    /** Two of a site that race may write one count. Both losses are then older than anybody's reading of it. */
    public CompletableFuture<Void> recordIn(String group, String site) {
        String key = group + " " + site;
        return line(GROUPS, key)
                .thenCompose(last -> metadata.write(GROUPS, List.of(new MetadataRow(key, above(last), new byte[0]))));
    }

    public CompletableFuture<Boolean> areRecordedIn(String group) {
        return metadata.read(GROUPS, group, 1)
                .thenApply(rows -> rows.stream().anyMatch(it -> it.key().startsWith(group)));
    }

    CompletableFuture<Reading> read(SiteRegistry sites, MetadataReads.Source source) {
        return sites.retiredBy(source)
                .thenCombine(
                        MetadataReads.all(source, GROUPS, PAGE_LINES),
                        (retired, rows) -> new Reading(Losses.of(retired, rows), rows));
    }

    /**
     * For a promoted storage of a table that has collected up to that floor. It needs every site, as a loss that was heard of only
     * afterwards would pass for a later one.
     *
     * @param source a storage all of whose rows it was given
     */
    public CompletableFuture<Void> recordWhole(
            SiteRegistry sites, String table, Optional<Storage> source, Storage promoted, long floor) {
        return line(TABLES, table).thenCompose(row -> {
            Optional<WholeBelow> last = row.map(WholeBelow::of);
            if (last.filter(it -> it.storage().equals(promoted.id())).isPresent()) {
                return Async.done();
            }
            return read(sites, metadata::settle).thenCompose(losses -> {
                List<WholeBelow.Floor> inherited = last.filter(
                                it -> source.isPresent() && losses.spares(it, source.get()))
                        .map(WholeBelow::floors)
                        .orElse(List.of());
                WholeBelow whole = new WholeBelow(
                        promoted.id(),
                        losses.in(promoted),
                        WholeBelow.adding(inherited, new WholeBelow.Floor(floor, losses.all)));
                return metadata.write(TABLES, List.of(whole.toRow(table, above(row))));
            });
        });
    }

    /** Whether a write from below the table's floor has surely reached its live storages. */
    CompletableFuture<Boolean> haveSpared(Reading losses, String table, List<Storage> live, DocumentVersion version) {
        return losses.all.precede(version)
                ? completedFuture(true)
                : line(TABLES, table)
                        .thenApply(row -> row.map(WholeBelow::of)
                                .filter(whole ->
                                        whole.had(version) && live.stream().anyMatch(it -> losses.spares(whole, it)))
                                .isPresent());
    }

    private CompletableFuture<Optional<MetadataRow>> line(MetadataPartition partition, String key) {
        return MetadataReads.line((from, limit) -> metadata.read(partition, from, limit), key);
    }

    private static long above(Optional<MetadataRow> row) {
        return row.map(MetadataRow::stamp).orElse(0L) + 1;
    }
}
