package dev.decant.mover.groups;

import dev.decant.protocol.port.Owed;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.SharedRounds;
import dev.decant.store.call.Answer;
import dev.decant.store.call.ReplicaCalls.Found;
import dev.decant.store.format.Group;
import dev.decant.store.format.Shard;
import dev.decant.store.quorum.QuorumCheck;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Takes a read's answers only from terms that were known to meet the shard's {@link ShardProof}s before it was sent. That costs one read of the
 * catalog for each storage, and another when a replica has joined anew.
 */
final class ProvenReads implements QuorumCheck {
    private static final int MOST_READS = 4;

    private final Replicas replicas;
    private final Owed owed;
    /** By storage. A shard that is not there owes nothing. */
    private final Map<String, Map<Shard, List<Long>>> terms = new HashMap<>();

    private final SharedRounds<String, String, List<ShardProof>> loads =
            new SharedRounds<>(Integer.MAX_VALUE, (storage, all) -> load(storage));

    ProvenReads(Replicas replicas, Owed owed) {
        this.replicas = replicas;
        this.owed = owed;
    }

    @Override
    public CompletableFuture<List<Answer<Found>>> around(
            Shard shard, Supplier<CompletableFuture<List<Answer<Found>>>> read) {
        Map<Shard, List<Long>> known = terms.get(shard.storage());
        return known != null
                ? read(shard, known, read, MOST_READS)
                : loads.join(shard.storage(), shard.storage()).thenCompose(proofs -> {
                    terms.computeIfAbsent(shard.storage(), first -> termsOf(proofs));
                    return around(shard, read);
                });
    }

    private CompletableFuture<List<Answer<Found>>> read(
            Shard shard,
            Map<Shard, List<Long>> known,
            Supplier<CompletableFuture<List<Answer<Found>>>> read,
            int readsLeft) {
        List<Long> proven = known.get(shard);
        if (proven == null) {
            return read.get();
        }
        if (readsLeft == 0) {
            throw new Unavailable("the replicas of storage " + shard.storage() + " keep starting anew");
        }
        return read.get().thenCompose(quorum -> {
            List<Long> unproven = quorum.stream()
                    .map(it -> it.voice().term().tie())
                    .filter(it -> !proven.contains(it))
                    .toList();
            return unproven.isEmpty()
                    ? CompletableFuture.completedFuture(quorum)
                    : prove(shard, known, unproven).thenCompose(met -> read(shard, known, read, readsLeft - 1));
        });
    }

    private CompletableFuture<Void> prove(Shard shard, Map<Shard, List<Long>> known, List<Long> heard) {
        return loads.join(shard.storage(), shard.storage()).thenCompose(all -> {
            List<ShardProof> proofs =
                    all.stream().filter(it -> it.shard().equals(shard)).toList();
            if (proofs.isEmpty()) {
                known.remove(shard);
            }
            return Async.map(proofs, it -> it.allowsReads(replicas)).thenAccept(areMet -> {
                if (areMet.contains(false)) {
                    throw new Unavailable(
                            Unavailable.Reason.UNPROVEN,
                            "storage " + shard.storage() + " has lost rows with the disks of group "
                                    + Group.nameOf(shard.group())
                                    + ", and waits for a mover to bring them from the table's other copy."
                                    + " If they are collected deletions, movers log shard-lost",
                            null);
                }
                known.computeIfPresent(
                        shard,
                        (same, before) -> Stream.concat(heard.stream(), before.stream())
                                .distinct()
                                .limit(2L * Group.FULL_SEATS)
                                .toList());
            });
        });
    }

    private CompletableFuture<List<ShardProof>> load(String storage) {
        CompletableFuture<List<ShardProof>> none = CompletableFuture.completedFuture(List.of());
        return (storage.equals(owed.storage())
                        ? new SwitchProofs(replicas.store().metadata(), replicas.site()).read(owed)
                        : none)
                .thenCombine(
                        owed.collected() == 0 ? none : new MarkedCopies(replicas).proofsOf(storage, replicas.site()),
                        (ofSwitch, ofMarkers) -> Stream.concat(ofSwitch.stream(), ofMarkers.stream())
                                .toList());
    }

    /** Those that all of a shard's proofs name. */
    private static Map<Shard, List<Long>> termsOf(List<ShardProof> proofs) {
        Map<Shard, List<Long>> terms = new HashMap<>();
        proofs.forEach(proof -> terms.merge(
                proof.shard(),
                proof.had().terms(),
                (some, others) -> some.stream().filter(others::contains).toList()));
        return terms;
    }
}
