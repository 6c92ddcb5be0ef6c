package dev.decant.store.replica;

import dev.decant.protocol.port.Event;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.ConcurrencyLimiter;
import dev.decant.store.call.Answer;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.ReplicaId;
import dev.decant.store.format.Shard;
import dev.decant.store.replica.PeerCalls.Batch;
import dev.decant.store.replica.PeerCalls.Trimmed;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Compares a shard in full with a sender whose log no longer reaches back to this replica's vector. */
final class Comparisons {
    /** The comparison with one run has got as far as {@code next}, and began when that run's vector was {@code vector}. */
    private record Progress(long run, LogVector vector, Key next) {}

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

    CompletableFuture<Void> run(Answer<?> sender, Batch batch) {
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
        return Async.forEach(
                batch.trimmed(),
                1,
                trimmed -> turns.limiter.pass(() -> Async.repeatWhile(
                                () -> isNeeded(trimmed), () -> page(sender, batch, trimmed.shard(), turns.progress))
                        .thenRun(() -> turns.progress.remove(trimmed.shard()))));
    }

    private LogVector latestOf(Answer<?> sender, Batch batch) {
        Heard heard = latest.get(sender.from().id());
        return heard != null && heard.run == sender.voice().run() ? heard.vector.raise(batch.vector()) : batch.vector();
    }

    private boolean isNeeded(Trimmed trimmed) {
        LogVector has = core.state().vector().raise(compared.getOrDefault(trimmed.shard(), LogVector.EMPTY));
        return !has.covers(trimmed.upTo())
                && !core.state().shard(trimmed.shard()).state().isSealed();
    }

    private CompletableFuture<Void> page(Answer<?> sender, Batch batch, Shard shard, Map<Shard, Progress> progress) {
        long run = sender.voice().run();
        Progress earlier = progress.get(shard);
        Progress at = earlier != null && earlier.run == run
                ? earlier
                : new Progress(
                        run, latestOf(sender, batch), Key.first(shard.range().from()));
        Intake intake = new Intake(core, links, sender);
        return links.callAgain(sender, PeerCalls.COMPARE, new PeerCalls.Compare(shard, at.next))
                .thenCompose(page -> {
                    List<Intake.Entry> entries = Intake.entries(shard, Origin.REPEATED, page.heads());
                    return (page.sealed() ? intake.store(List.of(), List.of(shard)) : intake.obtain(entries))
                            .thenRun(() -> {
                                if (page.next().isPresent()) {
                                    progress.put(
                                            shard,
                                            new Progress(
                                                    run, at.vector, page.next().get()));
                                } else {
                                    progress.remove(shard);
                                    compared.merge(shard, at.vector, LogVector::raise);
                                    core.record(
                                            Event.SHARD_COMPARED,
                                            "storage " + shard.storage() + " with "
                                                    + sender.from().node().name());
                                }
                            });
                });
    }
}
