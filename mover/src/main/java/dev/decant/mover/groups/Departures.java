package dev.decant.mover.groups;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.store.format.Group;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Tag;
import dev.decant.store.format.Tagged;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * How far a group's logs reached when a table was moved off it. A fill logs none of that again. So if those logs go with their sites or
 * disks, a feed has missed a change that still exists only if it is behind one of these. They lie beside the feeds, in the site's own catalog.
 */
public record Departures(MetadataStore metadata, int pageLines) {
    /** No feed covers it, as no real log has this id. */
    static final LogVector UNKNOWN = LogVector.of(Long.MAX_VALUE, 1);

    record Departure(@Tag(1) LogVector logged) {}

    CompletableFuture<Void> record(long group, String table, String move, LogVector logged) {
        return metadata.write(partitionOf(group), List.of(rowOf(table + " " + move, logged)));
    }

    /** A vector that covers another has the greater stamp. */
    static MetadataRow rowOf(String key, LogVector logged) {
        long stamp = 1 + logged.logs().stream().mapToLong(logged::at).sum();
        return new MetadataRow(key, stamp, Tagged.encode(new Departure(logged)));
    }

    public static LogVector loggedIn(MetadataRow row) {
        return Tagged.decode(Departure.class, row.value()).logged;
    }

    /** Whether a table with the prefix has left the group with changes beyond the position. */
    public CompletableFuture<Boolean> anyBeyond(long group, String tablePrefix, LogVector position) {
        boolean[] found = {false};
        return MetadataReads.walk(
                        (from, limit) -> metadata.read(partitionOf(group), from, limit),
                        tablePrefix,
                        pageLines,
                        page -> {
                            List<MetadataRow> wanted = page.stream()
                                    .filter(row -> row.key().startsWith(tablePrefix))
                                    .toList();
                            found[0] = wanted.stream().anyMatch(row -> !position.covers(loggedIn(row)));
                            return completedFuture(!found[0] && wanted.size() == page.size());
                        })
                .thenApply(read -> found[0]);
    }

    private static MetadataPartition partitionOf(long group) {
        return MetadataPartition.ofSite("departures/" + Group.nameOf(group));
    }
}
