package dev.decant.sim.nodes;

import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Version;
import dev.decant.store.format.Group;
import dev.decant.store.format.ReplicaId;
import dev.decant.store.format.Shard;
import dev.decant.store.format.ShardState;
import dev.decant.store.port.Disk;
import dev.decant.store.port.DiskBatch;
import dev.decant.store.port.DiskFailure;
import dev.decant.store.replica.ReplicaSnapshot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One replica's files, and its proof in the machine's memory. Both outlive the process. */
public final class Folder {
    record Proof(byte[] note, long syncs) {}

    final long cluster;

    @Nullable
    Proof proof;

    @Nullable
    SimulatedDisk opening;

    boolean isDamaged;

    /** It has been put back together with its machine's memory, and its replica has not caught up since. */
    boolean isResumed;

    /** What is left of it while it is damaged. */
    private Wreck readable = Wreck.UNREADABLE;

    /** The rows that were deleted one by one, which older files still have. */
    private DiskImage deleted = DiskImage.EMPTY;

    private final ReplicaId replica;
    private final Drive drive;
    private final Map<Shard, ShardState> states = new HashMap<>();
    private DiskImage image = DiskImage.EMPTY;

    /** The files that faults have given it. */
    private final List<DiskImage> replacements = new ArrayList<>();

    Folder(long cluster, ReplicaId replica, Drive drive) {
        this.cluster = cluster;
        this.replica = replica;
        this.drive = drive;
    }

    public ReplicaId replica() {
        return replica;
    }

    Drive drive() {
        return drive;
    }

    /** What is synced. */
    public DiskImage image() {
        return image;
    }

    /** What can be read of it once it has been set aside. */
    Wreck readable() {
        return isDamaged ? readable : new Wreck(image, false, false, 0);
    }

    /** As {@link #damage}, but its files can still be read one by one. */
    public void rot(boolean isNoticed) {
        rot(isNoticed, () -> false, 0);
    }

    /** @param isHole asked for each entry, which is then lost */
    public void rot(boolean isNoticed, BooleanSupplier isHole, int readErrors) {
        Wreck left = isDamaged ? readable : Wreck.of(image, deleted, isHole, readErrors);
        damage(isNoticed);
        readable = left;
    }

    /** As {@link #rot}, where only the files of rows cannot be read. */
    public void rotRows() {
        DiskImage left = image.after(new DiskBatch()
                .deleteRange(Disk.Column.ROWS, new byte[0], DiskImage.END)
                .changes());
        damage(true);
        readable = new Wreck(left, true, false, 0);
    }

    /** As {@link #rot}, where just the files that were written since that image cannot be read. */
    public void rotSince(DiskImage older) {
        damage(true);
        readable = new Wreck(older, true, true, 0);
    }

    /** Nothing can be read of it any more. The process may notice at once, or only with its next call. */
    public void damage(boolean isNoticed) {
        isDamaged = true;
        readable = Wreck.UNREADABLE;
        replace(DiskImage.EMPTY);
        if (opening != null && isNoticed) {
            opening.notice();
        }
    }

    /** How often a fault has given it other files. */
    public int replacements() {
        return replacements.size();
    }

    /** Whether files that were put back had that very write. */
    public boolean wasPutBackWith(Shard shard, Key key, Version write) {
        return replacements.stream()
                .flatMap(it -> it.row(shard, key).stream())
                .anyMatch(it -> it.version().equals(write));
    }

    /** Behind the back of its replica. */
    public void replace(DiskImage other) {
        if (!image.equals(other)) {
            drive.watcher.losing(this);
            replacements.add(other);
            image = other;
            deleted = DiskImage.EMPTY;
            states.clear();
            other.shards().forEach(it -> states.put(it.shard(), it.state()));
            drive.watcher.lost(this);
        }
    }

    /** Changes the last byte of each row that ends so, where the disk's own checksums do not show it. */
    public void spoil(byte[] ending) {
        DiskBatch batch = new DiskBatch();
        image.scan(Disk.Column.ROWS, new byte[0], DiskImage.END, (key, value) -> {
            int start = Math.max(0, value.length - ending.length);
            if (Arrays.equals(value, start, value.length, ending, 0, ending.length)) {
                byte[] spoilt = value.clone();
                spoilt[value.length - 1]++;
                batch.put(Disk.Column.ROWS, key, spoilt);
            }
            return true;
        });
        image = image.after(batch.changes());
    }

    public ShardState stateOf(Shard shard) {
        return Group.isCatalog(shard.group()) ? ShardState.FILLED : states.getOrDefault(shard, ShardState.UNFILLED);
    }

    void sync(List<DiskBatch.Change> changes) {
        DiskImage before = image;
        image = image.after(changes);
        if (image.bucket() == null
                && !Group.isCatalog(replica.group())
                && drive.backend instanceof SimulatedStore store
                && store.hasArchive()) {
            image = image.over(store.bucket());
        }
        for (DiskBatch.Change change : changes) {
            if (change instanceof DiskBatch.Delete gone && gone.column() == Disk.Column.ROWS) {
                before.get(gone.column(), gone.key())
                        .ifPresent(value -> deleted = deleted.after(new DiskBatch()
                                .put(gone.column(), gone.key(), value)
                                .changes()));
            }
            if (change instanceof DiskBatch.Put put && put.column() == Disk.Column.STATE) {
                ReplicaSnapshot.recordIn(put.key(), put.value())
                        .filter(it -> states.put(it.shard(), it.state()) != it.state())
                        .ifPresent(it -> drive.watcher.changed(this, it, before));
            }
        }
        drive.watcher.synced(this);
    }

    void clear() {
        DiskImage before = image;
        image = DiskImage.EMPTY;
        states.clear();
        deleted = DiskImage.EMPTY;
        proof = null;
        isDamaged = false;
        readable = Wreck.UNREADABLE;
        drive.watcher.thrownAway(this, before);
    }

    DiskFailure failure(DiskFailure.Kind kind, String what) {
        return new DiskFailure(kind, "the folder " + replica + " " + what, null);
    }
}
