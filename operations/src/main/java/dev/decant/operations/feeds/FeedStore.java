package dev.decant.operations.feeds;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.row.Version;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.protocol.support.RecordCodec;
import dev.decant.store.format.Group;
import dev.decant.store.format.Tagged;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** A site's feeds and their positions, in its own catalog. */
record FeedStore(MetadataStore metadata, int pageLines) {
    private static final MetadataPartition FEEDS = MetadataPartition.ofSite("feeds");
    private static final int LINES_IN_A_WRITE = 256;

    /** @param generation rises with each creation and deletion of the name, so that a late one undoes nothing */
    record Named(String name, long generation, Optional<Feed> feed) {
        Named then(Optional<Feed> next) {
            return new Named(name, generation + 1, next);
        }

        MetadataRow toRow() {
            return new MetadataRow(
                    name,
                    generation,
                    RecordCodec.out()
                            .optional(feed, (out, it) -> out.number(it.id()).text(it.tablePrefix()))
                            .seal());
        }

        static Named of(MetadataRow row) {
            return new Named(
                    row.key(),
                    row.stamp(),
                    RecordCodec.read(
                            row.value(), in -> in.optional(it -> new Feed(row.key(), it.number(), it.text()))));
        }
    }

    CompletableFuture<Named> find(String name) {
        return MetadataReads.line((from, limit) -> metadata.read(FEEDS, from, limit), name)
                .thenApply(row -> row.map(Named::of).orElse(new Named(name, 0, Optional.empty())));
    }

    CompletableFuture<List<Feed>> all() {
        return MetadataReads.all(metadata::read, FEEDS, pageLines)
                .thenApply(rows -> rows.stream()
                        .flatMap(row -> Named.of(row).feed.stream())
                        .toList());
    }

    CompletableFuture<Void> write(Named named) {
        return metadata.write(FEEDS, List.of(named.toRow()));
    }

    /** In the order of the groups, which ascend. What was acknowledged for a wider scope counts too. */
    CompletableFuture<List<FeedPosition>> positions(long feed, String scope, List<Long> groups) {
        if (groups.isEmpty()) {
            return completedFuture(List.of());
        }
        Map<Long, FeedPosition> found = new HashMap<>();
        String end = Group.nameOf(groups.get(groups.size() - 1)) + "~";
        return MetadataReads.walk(
                        (from, limit) -> metadata.read(positionsOf(feed), from, limit),
                        Group.nameOf(groups.get(0)),
                        Math.min(pageLines, 2 * groups.size() + 1),
                        page -> {
                            for (MetadataRow row : page) {
                                FeedPosition position = Tagged.decode(FeedPosition.class, row.value());
                                if (keyOf(position, scope).startsWith(row.key())) {
                                    found.merge(position.group(), position, FeedPosition::merge);
                                }
                            }
                            return completedFuture(
                                    page.stream().allMatch(row -> row.key().compareTo(end) < 0));
                        })
                .thenApply(read -> groups.stream()
                        .map(group -> found.getOrDefault(group, FeedPosition.first(group)))
                        .toList());
    }

    /** Its own, and those of all its acks. */
    CompletableFuture<List<String>> scopes(Feed feed) {
        Set<String> scopes = new TreeSet<>(List.of(feed.tablePrefix()));
        return MetadataReads.walk(
                        (from, limit) -> metadata.read(positionsOf(feed.id()), from, limit), "", pageLines, page -> {
                            page.forEach(row -> scopes.add(
                                    row.key().substring(Group.nameOf(0).length() + 1)));
                            return completedFuture(true);
                        })
                .thenApply(read -> List.copyOf(scopes));
    }

    /** A position never gives way to one that it covers. Of two that race otherwise, one is lost, and its changes come again. */
    CompletableFuture<Void> save(FeedAck ack) {
        List<MetadataRow> rows = ack.positions().stream()
                .flatMap(FeedPosition::asRows)
                .map(it -> new MetadataRow(keyOf(it, ack.scope()), it.stamp(), Tagged.encode(it)))
                .toList();
        List<Integer> starts = IntStream.iterate(0, at -> at < rows.size(), at -> at + LINES_IN_A_WRITE)
                .boxed()
                .toList();
        return Async.forEach(
                starts,
                1,
                at -> metadata.write(
                        positionsOf(ack.feed()), rows.subList(at, Math.min(rows.size(), at + LINES_IN_A_WRITE))));
    }

    CompletableFuture<Void> erasePositions(long feed) {
        return metadata.erase(positionsOf(feed), "0", "g", Version.GREATEST_MICROS);
    }

    private static String keyOf(FeedPosition position, String scope) {
        return Group.nameOf(position.group()) + (position.detour().isPresent() ? "!" : " ") + scope;
    }

    private static MetadataPartition positionsOf(long feed) {
        return MetadataPartition.ofSite("feed/" + Long.toHexString(feed));
    }
}
