package dev.decant.store.replica;

import dev.decant.protocol.port.Event;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.ConcurrencyLimiter;
import dev.decant.store.call.Answer;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.ReplicaId;
import dev.decant.store.format.Shard;
import dev.decant.store.replica.PeerCalls.Batch;
import dev.decant.store.replica.PeerCalls.Trimmed;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Compares a shard in full with a sender whose log no longer reaches back to this replica's vector. */
final class Comparisons {
    /** So many shards share a round trip. Each next page of a shard is four times larger, until it has one to itself. */
    private static final int SHARDS_AT_ONCE = 128;

    private static final int FIRST_PAGE_BYTES = 8 << 10;

    /** Below the key {@code next}, the shard has all that the vector covers. */
    private record Progress(LogVector vector, Key next, int pageBytes) {}

    private record Page(Shard shard, Progress from, PeerCalls.Compared answer) {}

    /** One comparison at a time with each site: the next is then mostly not needed. */
    private record Turns(ConcurrencyLimiter limiter, Map<Shard, Progress> progress) {}

    private record Heard(long run, LogVector vector) {}

    private final Core core;
    private final Links links;
    private final Map<String, Turns> bySite = new TreeMap<>();
    /**
     * Up to where a comparison has brought each shard, while that is beyond the replica's vector. A log at its cap is trimmed
     * all the time, so without this each long comparison would end only to find that it needs another.
     */
    private final Map<Shard, LogVector> compared = new HashMap<>();

    /** Each sender's latest vector. Many batches may wait, and one comparison then does for all that came before it began. */
    private final Map<ReplicaId, Heard> latest = new HashMap<>();

    Comparisons(Core core, Links links) {
        this.core = core;
        this.links = links;
    }

    /** @param isWanted a stream that has ended must not keep its turn: what it would reach is too old for the next */
    CompletableFuture<Void> run(Answer<?> sender, Batch batch, BooleanSupplier isWanted) {
        long run = sender.voice().run();
        latest.put(sender.from().id(), new Heard(run, latestOf(sender, batch)));
        if (batch.trimmed().isEmpty()) {
            if (batch.cutAt().isEmpty()) {
                compared.values().removeIf(core.state().vector()::covers);
            }
            return Async.done();
        }
        Turns turns = bySite.computeIfAbsent(
                sender.from().site(), it -> new Turns(new ConcurrencyLimiter(() -> 1), new HashMap<>()));
        return turns.limiter.pass(() -> new Sweep(sender, batch, turns.progress).run(isWanted));
    }

    private LogVector latestOf(Answer<?> sender, Batch batch) {
        Heard heard = latest.get(sender.from().id());
        return heard != null && heard.run == sender.voice().run() ? heard.vector.raise(batch.vector()) : batch.vector();
    }

    private LogVector has(Shard shard) {
        return core.state().vector().raise(compared.getOrDefault(shard, LogVector.EMPTY));
    }

    private boolean isNeeded(Trimmed trimmed) {
        return !has(trimmed.shard()).covers(trimmed.upTo())
                && !core.state().shard(trimmed.shard()).state().isSealed();
    }

    /** The comparisons that one batch asks for, in waves of about a page. */
    private final class Sweep {
        final Answer<?> sender;
        final Batch batch;
        final Map<Shard, Progress> progress;
        final Iterator<Trimmed> rest;
        final List<Trimmed> begun = new ArrayList<>();
        final int wholePage = core.limits().pageBytes();

        Sweep(Answer<?> sender, Batch batch, Map<Shard, Progress> progress) {
            this.sender = sender;
            this.batch = batch;
            this.progress = progress;
            this.rest = batch.trimmed().iterator();
        }

        CompletableFuture<Void> run(BooleanSupplier isWanted) {
            return Async.repeatWhile(this::hasMore, () -> {
                if (!isWanted.getAsBoolean()) {
                    throw new Unavailable("the stream has ended");
                }
                return Async.map(askWave(), page -> page).thenCompose(this::take);
            });
        }

        boolean hasMore() {
            for (Trimmed over : begun.stream().filter(it -> !isNeeded(it)).toList()) {
                begun.remove(over);
                progress.remove(over.shard());
            }
            while (begun.size() < SHARDS_AT_ONCE && rest.hasNext()) {
                Optional.of(rest.next()).filter(Comparisons.this::isNeeded).ifPresent(begun::add);
            }
            return !begun.isEmpty();
        }

        List<CompletableFuture<Page>> askWave() {
            List<CompletableFuture<Page>> pages = new ArrayList<>();
            long bytes = 0;
            for (int i = 0; i < begun.size() && bytes < wholePage; i++) {
                Shard shard = begun.get(i).shard();
                Progress at = resume(begun.get(i));
                int most = Math.max(at.pageBytes, wholePage / begun.size());
                bytes += most;
                pages.add(links.callAgain(sender, PeerCalls.COMPARE, new PeerCalls.Compare(shard, at.next, most))
                        .thenApply(answer -> new Page(shard, at, answer)));
            }
            return pages;
        }

        /** Any sender goes on where another has stopped, if what both had will do for this batch. */
        Progress resume(Trimmed trimmed) {
            Shard shard = trimmed.shard();
            LogVector now = latestOf(sender, batch);
            return Optional.ofNullable(progress.get(shard))
                    .map(it -> new Progress(it.vector.lower(now), it.next, it.pageBytes))
                    .filter(it -> has(shard).raise(it.vector).covers(trimmed.upTo()))
                    .orElseGet(() ->
                            new Progress(now, Key.first(shard.range().from()), Math.min(wholePage, FIRST_PAGE_BYTES)));
        }

        CompletableFuture<Void> take(List<Page> pages) {
            Intake intake = new Intake(core, links, sender);
            List<Intake.Entry> entries = pages.stream()
                    .flatMap(it -> Intake.entries(it.shard, Origin.REPEATED, it.answer.heads()).stream())
                    .toList();
            List<Shard> seals = pages.stream()
                    .filter(it -> it.answer.sealed())
                    .map(Page::shard)
                    .toList();
            return CompletableFuture.allOf(intake.store(List.of(), seals), intake.obtain(entries))
                    .thenRun(() -> pages.forEach(this::advance));
        }

        void advance(Page page) {
            if (page.answer.next().isPresent()) {
                progress.put(
                        page.shard,
                        new Progress(
                                page.from.vector,
                                page.answer.next().get(),
                                Math.min(wholePage, 4 * page.from.pageBytes)));
            } else {
                progress.remove(page.shard);
                compared.merge(page.shard, page.from.vector, LogVector::raise);
                core.record(
                        Event.SHARD_COMPARED,
                        "storage " + page.shard.storage() + " with "
                                + sender.from().node().name());
            }
        }
    }
}
