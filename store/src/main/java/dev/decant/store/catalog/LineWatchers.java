package dev.decant.store.catalog;

import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Key;
import dev.decant.store.replica.LocalReplica;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** A catalog replica's side of {@link Polls}. */
final class LineWatchers {
    private static final int MOST_PARTITIONS = 4096;
    private static final int MOST_WAITING = 4096;

    private final LocalReplica replica;
    private final ProtocolLoop loop;
    /** For each partition that has been asked about, the count at its last change. */
    private final Map<Long, Long> changedAt = new HashMap<>();

    private final Map<CompletableFuture<Lines.Changed>, Lines.Watch> waiting = new LinkedHashMap<>();
    private long count;

    private LineWatchers(LocalReplica replica, ProtocolLoop loop) {
        this.replica = replica;
        this.loop = loop;
    }

    static void serve(LocalReplica replica, ProtocolLoop loop) {
        LineWatchers watchers = new LineWatchers(replica, loop);
        replica.handlers().on(Lines.WATCH, (site, watch) -> watchers.watch(watch));
        replica.onLogged(watchers::logged);
    }

    private CompletableFuture<Lines.Changed> watch(Lines.Watch watch) {
        if (waiting.size() >= MOST_WAITING || changedAt.size() + watch.hashes().size() > MOST_PARTITIONS) {
            throw new Unavailable("too many callers watch its catalog");
        }
        // A partition that is new here may have changed since the caller read it.
        watch.hashes().forEach(hash -> changedAt.computeIfAbsent(hash, first -> ++count));
        Lines.Changed news = newsFor(watch);
        if (!news.hashes().isEmpty()) {
            return CompletableFuture.completedFuture(news);
        }
        CompletableFuture<Lines.Changed> answer = new CompletableFuture<>();
        waiting.put(answer, watch);
        loop.after(watch.patience(), () -> tell(answer, newsFor(watch)));
        return answer;
    }

    private void logged(List<Key> keys) {
        long before = count;
        keys.forEach(key -> changedAt.computeIfPresent(key.hash(), (hash, last) -> ++count));
        if (count != before) {
            new LinkedHashMap<>(waiting).forEach((answer, watch) -> {
                Lines.Changed news = newsFor(watch);
                if (!news.hashes().isEmpty()) {
                    tell(answer, news);
                }
            });
        }
    }

    @SuppressWarnings("CollectionUndefinedEquality") // by identity, as is meant
    private void tell(CompletableFuture<Lines.Changed> answer, Lines.Changed news) {
        waiting.remove(answer);
        answer.complete(news);
    }

    private Lines.Changed newsFor(Lines.Watch watch) {
        long run = replica.voice().run();
        long seen = watch.run() == run ? watch.count() : 0;
        return new Lines.Changed(
                run,
                count,
                watch.hashes().stream()
                        .filter(hash -> changedAt.getOrDefault(hash, 0L) > seen)
                        .toList());
    }
}
