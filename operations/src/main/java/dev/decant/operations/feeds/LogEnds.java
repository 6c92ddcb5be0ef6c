package dev.decant.operations.feeds;

import dev.decant.mover.config.EmptiedPlacements;
import dev.decant.mover.config.PlacementRegistry;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.support.Async;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.Group;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Tagged;
import dev.decant.store.transfer.Barriers;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Where the logs of removed placements end, so that feeds can do without their rings. Adding a placement again voids its records. */
public final class LogEnds {
    /** In a position, it says that the feed is younger than the retirement of all the group's sites. No real log has this id. */
    static final LogVector AFTER_RETIREMENT = LogVector.of(Long.MIN_VALUE, 1);

    /** Nor this one. A position in it is the closing of the group's placement that the feed is younger than. */
    private static final long CLOSINGS = Long.MIN_VALUE + 1;

    private static final int GROUPS_AT_ONCE = 64;

    /** @param last is {@code closing} if the ring did not answer, so that only younger feeds cover it */
    record End(LogVector closing, LogVector last) {
        boolean isKnown() {
            return !last.equals(closing);
        }

        boolean isReachedBy(LogVector position) {
            return position.covers(closing) || position.covers(last);
        }
    }

    private final MetadataStore metadata;
    private final StoreClient client;
    private final EmptiedPlacements emptied;
    private final Barriers barriers;

    public LogEnds(MetadataStore metadata, StoreClient client, PlacementRegistry placements) {
        this.metadata = metadata;
        this.client = client;
        this.emptied = new EmptiedPlacements(metadata, placements);
        this.barriers = new Barriers(client.quorums(), client.limits());
    }

    /** @param closings by placement, as {@link PlacementRegistry#closingOf} gave them before those were found empty */
    public CompletableFuture<Void> record(Map<String, Long> closings) {
        return read().thenCompose(ends -> client.directory()
                .groupIds()
                .thenCompose(client.directory()::groups)
                .thenCompose(groups -> Async.forEach(groups, GROUPS_AT_ONCE, group -> {
                    long closing = closings.getOrDefault(group.placement(), 0L);
                    End end = ends.get(group.id());
                    return closing == 0 || (end != null && end.isKnown()) ? Async.done() : write(group, closing);
                })));
    }

    /** A ring that is dead must not hold up a removal. A repeat that reaches it overrules the record. */
    private CompletableFuture<Void> write(Group group, long closing) {
        LogVector unknown = LogVector.of(CLOSINGS, closing);
        return client.sites()
                .thenCompose(sites -> Async.map(
                        sites.stream().filter(group::isIn).toList(), site -> barriers.vectorOf(group.id(), site)))
                .thenApply(vectors -> vectors.stream().reduce(LogVector::raise).orElse(unknown))
                .exceptionally(failure -> unknown)
                .thenCompose(last -> metadata.write(
                        EmptiedPlacements.PARTITION,
                        List.of(new MetadataRow(
                                Group.nameOf(group.id()) + " " + group.placement(),
                                2 * closing + (last.equals(unknown) ? 0 : 1),
                                Tagged.encode(new FeedPosition(group.id(), last, 0))))));
    }

    /** By group, those that still held at this call. */
    CompletableFuture<Map<Long, End>> read() {
        return emptied.rows().thenApply(LogEnds::endsIn);
    }

    private static Map<Long, End> endsIn(List<MetadataRow> rows) {
        Map<Long, End> ends = new TreeMap<>();
        for (MetadataRow row : rows) {
            FeedPosition last = Tagged.decode(FeedPosition.class, row.value());
            ends.put(last.group(), new End(LogVector.of(CLOSINGS, EmptiedPlacements.closingIn(row)), last.vector()));
        }
        return ends;
    }
}
