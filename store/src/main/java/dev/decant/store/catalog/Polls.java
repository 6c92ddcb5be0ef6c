package dev.decant.store.catalog;

import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.Answer;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.format.ReplicaId;
import dev.decant.store.port.StoreLimits;
import dev.decant.store.quorum.Quorums;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Spares one group of the catalog the polls that would find nothing new. Each of the site's replicas holds a call until a partition
 * that this process polls has changed. All are asked, so one that is silent delays no news.
 */
final class Polls {
    /** Polls of more pages than this are plain reads. */
    private static final int MOST_PAGES = 64;

    private record Page(String partition, String from, int limit) {}

    private record Found(long hash, long at, CompletableFuture<List<MetadataRow>> rows) {}

    private static final class Watch {
        Lines.Changed last = new Lines.Changed(0, 0, List.of());
        /** What the latest call asks about, or nothing once that has ended. */
        List<Long> asked = List.of();

        long notBefore;
    }

    private final ProtocolLoop loop;
    private final Quorums quorums;
    private final StoreLimits limits;
    private final Consumer<Answer<?>> onAnswer;
    private final Set<Long> hashes = new TreeSet<>();
    private final Map<Page, Found> found = new HashMap<>();
    private final Map<ReplicaId, Watch> watches = new HashMap<>();

    Polls(ProtocolLoop loop, Quorums quorums, StoreLimits limits, Consumer<Answer<?>> onAnswer) {
        this.onAnswer = onAnswer;
        this.loop = loop;
        this.quorums = quorums;
        this.limits = limits;
    }

    CompletableFuture<List<MetadataRow>> poll(
            Group group,
            String partition,
            String from,
            int limit,
            Supplier<CompletableFuture<List<MetadataRow>>> read) {
        long now = loop.nanos();
        found.values()
                .removeIf(it -> it.rows.isCompletedExceptionally()
                        || now - it.at > limits.pollsLast().toNanos());
        Page page = new Page(partition, from, limit);
        Found last = found.get(page);
        if (last == null) {
            long hash = Lines.start(partition).hash();
            if (found.size() >= MOST_PAGES || (hashes.size() >= MOST_PAGES && !hashes.contains(hash))) {
                return read.get();
            }
            hashes.add(hash);
            last = new Found(hash, now, read.get());
            found.put(page, last);
        }
        group.candidatesIn(quorums.peers().site()).forEach(this::watch);
        return last.rows.copy();
    }

    /** This process need not wait to be told of its own writes. */
    void hasWritten(long hash) {
        found.values().removeIf(it -> it.hash == hash);
    }

    /** Only a poll renews a call, so a busy partition costs no more calls than polls. */
    private void watch(Holder holder) {
        Watch watch = watches.get(holder.id());
        if (watch == null) {
            watch = new Watch();
            watches.put(holder.id(), watch);
        } else if (watch.asked.size() == hashes.size() || loop.nanos() - watch.notBefore < 0) {
            return;
        }
        ask(holder, watch);
    }

    private void ask(Holder holder, Watch watch) {
        List<Long> asked = List.copyOf(hashes);
        Duration patience = limits.pollsLast();
        watch.asked = asked;
        watch.notBefore = loop.nanos();
        Async.whenEnded(
                quorums.peers()
                        .call(
                                holder,
                                Lines.WATCH,
                                new Lines.Watch(asked, watch.last.run(), watch.last.count(), patience),
                                patience.plus(limits.callTimeout())),
                (answer, failure) -> {
                    if (failure == null) {
                        onAnswer.accept(answer);
                        answer.body().hashes().forEach(this::hasWritten);
                    } else {
                        found.clear();
                    }
                    // An earlier call knows of fewer partitions, so its count says nothing of the others.
                    if (watch.asked.size() == asked.size()) {
                        watch.asked = List.of();
                        watch.last = failure == null ? answer.body() : watch.last;
                        watch.notBefore = loop.nanos()
                                + (failure == null ? 0 : limits.probeEvery().toNanos());
                    }
                });
    }
}
