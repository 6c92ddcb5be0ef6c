package dev.decant.mover.groups;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.store.format.Group;
import dev.decant.store.format.LogVector;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/**
 * How far a quorum of a group had logged when a table last left it, in this site or in its host. A fill logs none of that again.
 * So if the group has less one day, and a feed has not read that far, it may have missed changes that still exist.
 * {@link Departures} says of which tables.
 */
public record LeftLogs(MetadataStore metadata, int pageLines) {
    private static final MetadataPartition LEFT = MetadataPartition.ofSite("left-logs");

    /** @param ofUnknownTables the part for which no departures were recorded. It has a row under the group's bare name */
    public record Left(LogVector logged, LogVector ofUnknownTables) {
        private static final Left NOTHING = new Left(LogVector.EMPTY, LogVector.EMPTY);

        private Left with(MetadataRow row) {
            LogVector more = Departures.loggedIn(row);
            return new Left(
                    logged.raise(more), row.key().contains(" ") ? ofUnknownTables : ofUnknownTables.raise(more));
        }
    }

    /** Each log has a row of its own. Of two whole vectors that race, the store would keep only one. */
    public CompletableFuture<Void> record(long group, LogVector logged) {
        List<MetadataRow> rows = logged.logs().stream()
                .map(log -> Departures.rowOf(
                        Group.nameOf(group) + " " + Long.toHexString(log), LogVector.of(log, logged.at(log))))
                .toList();
        return rows.isEmpty() ? Async.done() : metadata.write(LEFT, rows);
    }

    /** @param groups ascend */
    public CompletableFuture<LongFunction<Left>> read(List<Long> groups) {
        Map<String, Left> found = new HashMap<>();
        LongFunction<Left> byGroup = group -> found.getOrDefault(Group.nameOf(group), Left.NOTHING);
        if (groups.isEmpty()) {
            return completedFuture(byGroup);
        }
        String end = Group.nameOf(groups.get(groups.size() - 1)) + "~";
        return MetadataReads.walk(
                        (from, limit) -> metadata.read(LEFT, from, limit),
                        Group.nameOf(groups.get(0)),
                        pageLines,
                        page -> {
                            for (MetadataRow row : page) {
                                String group = row.key().split(" ", -1)[0];
                                found.put(
                                        group,
                                        found.getOrDefault(group, Left.NOTHING).with(row));
                            }
                            return completedFuture(
                                    page.stream().allMatch(row -> row.key().compareTo(end) < 0));
                        })
                .thenApply(read -> byGroup);
    }
}
