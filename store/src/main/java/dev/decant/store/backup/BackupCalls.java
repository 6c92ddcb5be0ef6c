package dev.decant.store.backup;

import dev.decant.protocol.row.Amendments.Deadline;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Storage;
import dev.decant.store.call.Call;
import dev.decant.store.call.Call.Callee;
import dev.decant.store.format.Lineage;
import dev.decant.store.format.Shard;
import dev.decant.store.format.Tag;
import dev.decant.store.port.Network.Lane;
import java.util.List;
import java.util.Optional;

/**
 * The calls of backups, from format level 5 on. Their work waits for the node's budget, for any time. So each is answered soon, with
 * nothing if the work goes on, and the caller then sends the same request again.
 */
public final class BackupCalls {
    public static final Call<Save, MaybeSaved> SAVE =
            new Call<>(210, "save", Callee.REPLICA, Lane.STREAM, Save.class, MaybeSaved.class);

    public static final Call<LoadFile, MaybeLoaded> LOAD_FILE =
            new Call<>(211, "load-file", Callee.NODE, Lane.STREAM, LoadFile.class, MaybeLoaded.class);

    private BackupCalls() {}

    /**
     * Saves what the whole shard has changed since a mark, if the replica can tell. Otherwise it saves one file of rows from the cut on.
     *
     * @param id the same in all repeats of one request
     * @param since the chain has all that this stands for
     * @param reach the chain has nothing beyond this, if that is further
     */
    public record Save(
            @Tag(1) long id,
            @Tag(2) Shard shard,
            @Tag(3) String bucket,
            @Tag(4) String folder,
            @Tag(5) Key from,
            @Tag(6) Optional<Lineage> since,
            @Tag(64) Optional<Lineage> reach) {}

    public record MaybeSaved(@Tag(1) Optional<Saved> saved) {}

    /**
     * @param end the cut up to which it has saved
     * @param mark what the chain now has of the keys between the two cuts. It covers what the site's quorum had at the call
     */
    public record Saved(
            @Tag(1) List<SavedFile> files,
            @Tag(2) Key end,
            @Tag(3) Lineage mark,
            @Tag(4) boolean isIncrement) {}

    /** @param targets get its rows, at the quorum of the node's site. Without any, the file is only checked */
    public record LoadFile(
            @Tag(1) long id,
            @Tag(2) String bucket,
            @Tag(3) String folder,
            @Tag(4) SavedFile file,
            @Tag(5) List<Target> targets,
            @Tag(6) List<Recount> recounts) {}

    /** @param damage empty, or what is wrong with the object */
    public record MaybeLoaded(
            @Tag(1) boolean hasEnded, @Tag(2) String damage) {}

    /** As much of a storage as a write needs. */
    public record Target(
            @Tag(1) String id,
            @Tag(2) String placement,
            @Tag(3) int shards,
            @Tag(4) List<TargetRun> runs) {
        public static Target of(Storage storage) {
            return new Target(
                    storage.id(),
                    storage.placement(),
                    storage.shards(),
                    storage.runs().stream()
                            .map(it -> new TargetRun(it.firstShard(), it.group()))
                            .toList());
        }

        Storage storage() {
            return new Storage(
                    id,
                    placement,
                    shards,
                    runs.stream()
                            .map(it -> new Storage.Run(it.firstShard, it.group))
                            .toList());
        }
    }

    public record TargetRun(@Tag(1) int firstShard, @Tag(2) long group) {}

    /** For the deadlines of a site whose count of seconds means nothing here: they keep the time that was left when they were saved. */
    public record Recount(
            @Tag(1) int site,
            @Tag(2) long countThen,
            @Tag(3) int siteNow,
            @Tag(4) long countNow) {
        public static Deadline apply(List<Recount> recounts, Deadline saved) {
            return recounts.stream()
                    .filter(it -> it.site == saved.site() && !saved.equals(Deadline.NONE))
                    .map(it -> new Deadline(it.siteNow, it.countNow + Math.max(0, saved.count() - it.countThen) + 1))
                    .findFirst()
                    .orElse(saved);
        }
    }
}
