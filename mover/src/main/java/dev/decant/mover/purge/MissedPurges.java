package dev.decant.mover.purge;

import dev.decant.mover.config.Settings;
import dev.decant.mover.membership.MoverMembership;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.protocol.support.RecordCodec;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * A purge asks only a quorum, hints can be lost, and no repair reads a purged storage. So each replica is asked whether it
 * still has rows, and one that has, or is away, gets the tombstones again until it says no.
 */
final class MissedPurges {
    /** By placement, node and storage, so that a node which is away costs one call however much it has missed. */
    private static final MetadataPartition PARTITION = MetadataPartition.ofSite("missed-purges");

    private static final int NODES_AT_ONCE = 4;

    private record Missed(String node, Storage storage) {
        static Missed of(MetadataRow row) {
            return RecordCodec.read(row.value(), in -> new Missed(in.text(), in.storage()));
        }

        MetadataRow toRow() {
            return new MetadataRow(
                    storage.placement() + " " + node + " " + storage.id(),
                    1,
                    RecordCodec.out().text(node).storage(storage).seal());
        }

        /** Above the keys of all that its node has missed in its placement. */
        String nextNode() {
            return storage.placement() + " " + node + "!";
        }
    }

    private final Ports ports;
    private final Settings settings;
    private final MoverMembership membership;
    private final Function<Storage, CompletableFuture<?>> erase;

    MissedPurges(
            Ports ports, Settings settings, MoverMembership membership, Function<Storage, CompletableFuture<?>> erase) {
        this.ports = ports;
        this.settings = settings;
        this.membership = membership;
        this.erase = erase;
    }

    /** Notes this site's replicas that do not say that the purged storage is gone. */
    CompletableFuture<Void> note(Storage storage) {
        if (!ports.changeLog().covers(storage.placement())) {
            return Async.done();
        }
        return ports.changeLog()
                .replicas(storage)
                .thenCompose(replicas -> Async.forEach(
                        List.copyOf(replicas.keySet()), NODES_AT_ONCE, node -> note(new Missed(node, storage))));
    }

    private CompletableFuture<Void> note(Missed missed) {
        return hasRows(missed)
                .exceptionally(away -> true)
                .thenCompose(
                        mayHave -> mayHave ? ports.metadata().write(PARTITION, List.of(missed.toRow())) : Async.done());
    }

    /** One walk through the notes. */
    CompletableFuture<Void> makeUp() {
        var walk = new Object() {
            Optional<String> next = Optional.of("");
        };
        return Async.repeatWhile(
                () -> walk.next.isPresent(),
                () -> ports.metadata().read(PARTITION, walk.next.get(), 1).thenCompose(rows -> {
                    walk.next = Optional.empty();
                    return Async.forEach(rows, 1, row -> visit(row).thenAccept(next -> walk.next = Optional.of(next)));
                }));
    }

    /** Gives the key at which to go on. */
    private CompletableFuture<String> visit(MetadataRow row) {
        Missed missed = Missed.of(row);
        if (!membership.owns(missed.nextNode())) {
            return CompletableFuture.completedFuture(missed.nextNode());
        }
        Supplier<CompletableFuture<Void>> forget =
                () -> ports.metadata().erase(PARTITION, row.key(), row.key(), row.stamp());
        // The ring of a removed placement may be gone for good. Its nodes still cost one call each in a walk.
        boolean isRemoved =
                !settings.placements().open().contains(missed.storage().placement());
        return Async.call(() -> makeUp(missed))
                .thenCompose(isGone -> isGone ? forget.get() : Async.done())
                .thenApply(visited -> MetadataReads.after(row.key()))
                .exceptionallyCompose(failure -> (isRemoved ? Async.bestEffort(forget.get()) : Async.done())
                        .thenApply(done -> missed.nextNode()));
    }

    /** Says whether the rows are gone. */
    private CompletableFuture<Boolean> makeUp(Missed missed) {
        return hasRows(missed)
                .thenCompose(has -> has
                        ? erase.apply(missed.storage()).thenCompose(erased -> hasRows(missed))
                        : CompletableFuture.completedFuture(false))
                .thenApply(has -> !has);
    }

    private CompletableFuture<Boolean> hasRows(Missed missed) {
        return ports.changeLog().hasRows(missed.node(), missed.storage());
    }
}
