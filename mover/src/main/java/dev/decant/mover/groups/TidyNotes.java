package dev.decant.mover.groups;

import dev.decant.protocol.level.FormatLevel;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.Group;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.ReplicaId;
import dev.decant.store.format.Tag;
import dev.decant.store.format.Tagged;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * What movers have finished for each group of their site, so that the next one need not look at every table again. A note is written only
 * after its work has ended, and names the runs of replicas that it is about. So each is true for good, and one that is lost or old only has
 * the work repeated.
 */
record TidyNotes(StoreClient store) {

    private static final MetadataPartition PARTITION = MetadataPartition.ofSite("tidied");
    private static final String AUDIT = "audit";

    /** An audit of {@link LostShards} that began after the replicas were seen in these runs has left nothing undone. */
    record Audit(@Tag(1) List<Long> runs) {}

    /**
     * The {@link GroupTidier} had nothing left to do for that run of the replica, up to the vector.
     *
     * @param wholeMicros when it last looked at every shard. It only times the next such look
     */
    record Look(
            @Tag(1) ReplicaId replica,
            @Tag(2) long run,
            @Tag(3) LogVector vector,
            @Tag(4) int retiredSites,
            @Tag(5) long wholeMicros) {}

    record Notes(List<Long> auditedRuns, List<Look> looks) {}

    CompletableFuture<Notes> read(long group) {
        String prefix = keyOf(group, "");
        return store.metadata().read(PARTITION, prefix, Group.FULL_SEATS + 1).thenApply(found -> {
            List<MetadataRow> rows =
                    found.stream().filter(it -> it.key().startsWith(prefix)).toList();
            return new Notes(
                    rows.stream()
                            .filter(it -> it.key().endsWith(AUDIT))
                            .flatMap(it -> Tagged.decode(Audit.class, it.value()).runs.stream())
                            .toList(),
                    rows.stream()
                            .filter(it -> !it.key().endsWith(AUDIT))
                            .map(it -> Tagged.decode(Look.class, it.value()))
                            .toList());
        });
    }

    CompletableFuture<Void> write(long group, Audit audit) {
        return write(keyOf(group, AUDIT), audit);
    }

    /** A successor's note takes the place of its predecessor's. */
    CompletableFuture<Void> write(Look look) {
        return write(keyOf(look.replica.group(), Integer.toString(look.replica.seat())), look);
    }

    private CompletableFuture<Void> write(String key, Record note) {
        return store.metadata()
                .write(PARTITION, List.of(new MetadataRow(key, Math.max(1, store.micros()), Tagged.encode(note))));
    }

    boolean mayWrite() {
        return store.level().hasReached(FormatLevel.V5);
    }

    private static String keyOf(long group, String name) {
        return Group.nameOf(group) + " " + name;
    }
}
