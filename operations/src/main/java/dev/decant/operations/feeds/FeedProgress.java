package dev.decant.operations.feeds;

import dev.decant.mover.groups.Erasures;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.support.Async;
import dev.decant.store.format.LogVector;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Tells an erasure how far this site's feeds have come for their widest readers. An ack of a narrower scope does not count, since
 * a wider reader is still owed those changes, and no narrower one is further behind.
 */
public record FeedProgress(MetadataStore metadata, int pageLines) implements Erasures.FeedPositions {
    @Override
    public CompletableFuture<Map<String, LogVector>> of(String table, long group) {
        FeedStore store = new FeedStore(metadata, pageLines);
        Map<String, LogVector> positions = new TreeMap<>();
        return store.all()
                .thenCompose(feeds -> Async.forEach(
                        feeds.stream()
                                .filter(it -> table.startsWith(it.tablePrefix()))
                                .toList(),
                        1,
                        feed -> store.positions(feed.id(), feed.tablePrefix(), List.of(group))
                                .thenAccept(found ->
                                        positions.put(feed.name(), found.get(0).vector()))))
                .thenApply(read -> positions);
    }
}
