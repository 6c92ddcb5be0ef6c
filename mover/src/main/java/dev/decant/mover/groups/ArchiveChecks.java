package dev.decant.mover.groups;

import dev.decant.protocol.level.FormatLevel;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.ReplicaCalls;
import dev.decant.store.format.Shard;
import dev.decant.store.quorum.Quorums;
import dev.decant.store.transfer.ArchiveCalls;
import dev.decant.store.transfer.ArchiveCalls.Depth;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Whether a copy in an archive can be read. Its replicas' marks cannot tell, as a shard stays filled while its bucket is away or an
 * object is lost. So whatever counts a storage as a copy asks here too. A storage on disks passes at once.
 */
public record ArchiveChecks(Replicas replicas) {
    /** Fails unless a quorum of each shard passes, of the replicas that the site uses. The failure names the object. */
    public CompletableFuture<Void> require(Storage storage, String site, Depth depth, BooleanSupplier wanted) {
        if (storage.runs().isEmpty()) {
            return Async.done();
        }
        return replicas.group(Shard.of(storage, 0).group())
                .thenCompose(group -> !group.isArchive()
                        ? Async.done()
                        : replicas.isGone(storage)
                                .thenCompose(isGone -> isGone
                                        ? Async.done()
                                        : Copies.forEachShard(storage, shard -> require(shard, site, depth, wanted))));
    }

    /** In this site, for what is asked again and again. */
    public CompletableFuture<Void> sample(Storage storage) {
        return require(storage, replicas.site(), Depth.SAMPLE, () -> true);
    }

    private CompletableFuture<?> require(Shard shard, String site, Depth depth, BooleanSupplier wanted) {
        Quorums quorums = replicas.store().quorums();
        if (!quorums.level().hasReached(FormatLevel.V7)) {
            if (depth == Depth.READ) {
                throw new Unavailable("format level 7, from which the nodes can check an archive's objects");
            }
            return quorums.askAll(
                    shard.group(),
                    site,
                    ReplicaCalls.SCAN,
                    new ReplicaCalls.Scan(shard, KeySpan.of(shard.range()), 1, true));
        }
        boolean[] hasEnded = {false};
        return quorums.askAll(
                        shard.group(),
                        site,
                        holder -> replicas.errands()
                                .run(
                                        holder,
                                        ArchiveCalls.CHECK,
                                        new ArchiveCalls.Check(shard, depth),
                                        () -> !hasEnded[0] && wanted.getAsBoolean())
                                .thenCompose(passed -> replicas.marks().of(holder, shard)))
                .whenComplete((quorum, failure) -> hasEnded[0] = true);
    }
}
