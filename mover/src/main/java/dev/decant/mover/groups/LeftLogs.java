package dev.decant.mover.groups;

import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.store.format.Group;
import dev.decant.store.format.LogVector;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.Collectors;

/**
 * How far a quorum of each of the site's own groups had logged when a table last left it. A fill logs none of that again. So if the group
 * has less one day, and a feed has not read that far, it has missed changes that still exist. Unlike {@link Departures}, a group has one row.
 */
public record LeftLogs(MetadataStore metadata, int pageLines) {
    private static final MetadataPartition LEFT = MetadataPartition.ofSite("left-logs");

    CompletableFuture<Void> record(long group, LogVector logged) {
        String name = Group.nameOf(group);
        return metadata.read(LEFT, name, 1).thenCompose(rows -> {
            LogVector before = vectorsOf(rows).apply(group);
            return before.covers(logged)
                    ? CompletableFuture.completedFuture(null)
                    : metadata.write(LEFT, List.of(Departures.rowOf(name, before.raise(logged))));
        });
    }

    /** By group. */
    public CompletableFuture<LongFunction<LogVector>> read() {
        return MetadataReads.all(metadata::read, LEFT, pageLines).thenApply(LeftLogs::vectorsOf);
    }

    private static LongFunction<LogVector> vectorsOf(List<MetadataRow> rows) {
        Map<String, LogVector> vectors =
                rows.stream().collect(Collectors.toMap(MetadataRow::key, Departures::loggedIn));
        return group -> vectors.getOrDefault(Group.nameOf(group), LogVector.EMPTY);
    }
}
