package dev.decant.sim.nodes;

import static java.util.Objects.requireNonNull;

import dev.decant.protocol.port.Unavailable;
import dev.decant.sim.store.Backend;
import dev.decant.store.format.ReplicaId;
import dev.decant.store.format.ShardRecord;
import dev.decant.store.port.Disk;
import dev.decant.store.port.DiskFailure;
import dev.decant.store.port.Disks;
import dev.decant.store.port.Remains;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** One machine's disk, through all the runs of its node. */
public final class Drive {
    /** Hears of every change of a folder. */
    public interface Watcher {
        /** It has been opened, or its proof has been changed. */
        default void mayVoteAnew(Folder folder) {}

        default void synced(Folder folder) {}

        default void changed(Folder folder, ShardRecord now, DiskImage before) {}

        /** By its own node. */
        default void thrownAway(Folder folder, DiskImage before) {}

        /** The result is told when the folder is deleted from {@code aside/}. */
        default Runnable setAside(Folder folder, DiskImage readable) {
            return () -> {};
        }

        /** The node is about to keep this open folder aside, as it is now. */
        default void keepsOwn(Folder folder) {}

        /** The node has left a folder in {@code aside/} to an operator. */
        default void kept(DiskImage readable) {}

        /** A fault is about to take something that was synced. */
        default void losing(Folder folder) {}

        default void lost(Folder folder) {}
    }

    /** The whole drive at one moment. */
    public record Copy(Optional<byte[]> note, Map<ReplicaId, DiskImage> folders) {
        public static final Copy EMPTY = new Copy(Optional.empty(), Map.of());
    }

    private static final class Aside {
        final ReplicaId replica;
        final Wreck wreck;
        final Runnable onDeletion;
        int readErrors;
        boolean isSpare = true;
        boolean isKept;

        Aside(ReplicaId replica, Wreck wreck, Runnable onDeletion) {
            this.onDeletion = onDeletion;
            this.replica = replica;
            this.wreck = wreck;
            this.readErrors = wreck.readErrors();
        }
    }

    private static final long SYNC_NANOS = 500_000;
    private static final long BYTES = 1L << 40;

    final Backend backend;
    final Watcher watcher;
    private final String name;
    private final Map<ReplicaId, Folder> folders = new TreeMap<>();
    private final Deque<byte[]> unsyncedNotes = new ArrayDeque<>();
    private final List<Aside> aside = new ArrayList<>();
    private final List<String> doubted = new ArrayList<>();
    private Optional<byte[]> note = Optional.empty();
    private Optional<byte[]> witnessed = Optional.empty();
    private Optional<byte[]> inMemory = Optional.empty();
    private Predicate<ReplicaId> isUnreadable = replica -> false;
    private boolean isFull;
    private long bytes = BYTES;
    private long freeBytes = BYTES;

    /** What each folder claims to take. */
    long folderBytes;

    private long slowNanos;
    private int ingests;
    private final Set<FileMishap> mishaps = EnumSet.noneOf(FileMishap.class);

    public Drive(Backend backend, String name, Watcher watcher) {
        this.backend = backend;
        this.name = name;
        this.watcher = watcher;
    }

    public List<Folder> folders() {
        return List.copyOf(folders.values());
    }

    /** While it lasts, it befalls every file. */
    public void suffer(FileMishap mishap, boolean lasts) {
        if (lasts) {
            mishaps.add(mishap);
        } else {
            mishaps.remove(mishap);
        }
    }

    boolean has(FileMishap mishap) {
        return mishaps.contains(mishap)
                || (mishap.isUsual()
                        && backend.random().chance(backend.faultRates().failures()));
    }

    void countIngest() {
        ingests++;
    }

    int ingests() {
        return ingests;
    }

    public boolean isFull() {
        return isFull;
    }

    public void setFull(boolean full) {
        isFull = full;
    }

    /** Those folders stay intact, and fail at each opening. */
    public void failReadsOf(Predicate<ReplicaId> replicas) {
        isUnreadable = replicas;
    }

    /** Only what it reports changes: it is so large, and so much of it is free. */
    public void resize(long size, long free) {
        bytes = size;
        freeBytes = free;
    }

    /** Only what its folders report changes. */
    public void sayThatEachFolderTakes(long size) {
        folderBytes = size;
    }

    /** A full disk then takes every write again, but its replicas go elsewhere if they can. One that has room is left as it is. */
    public void makeALittleRoom() {
        if (isFull) {
            freeBytes = bytes / 12;
        }
        setFull(false);
    }

    /** A crowded disk has room for clients, and none for fills. */
    public void setCrowded(boolean isCrowded) {
        freeBytes = isCrowded ? bytes / 25 : bytes;
    }

    /** Its replicas then refuse rows of tables, and none of their own writes fails. */
    public void leaveOnlyTheReserve() {
        freeBytes = 24 << 20;
    }

    /** Not even a replica that has to join then takes rows of tables. */
    public void spendMostOfTheReserve() {
        freeBytes = 12 << 20;
    }

    private boolean isCrowded() {
        return freeBytes < bytes / 20;
    }

    /** Each sync, and each read that misses the cache, takes up to this much longer. */
    public void setSlow(long nanos) {
        slowNanos = nanos;
    }

    public Copy copy() {
        Map<ReplicaId, DiskImage> images = new TreeMap<>();
        folders.forEach((replica, folder) -> images.put(replica, folder.image()));
        return new Copy(note, images);
    }

    /** Only while no process runs on it. The proofs stay, unless the machine is also rebooted. */
    public void putBack(Copy copy) {
        note = copy.note;
        aside.clear();
        witnessed = Optional.empty();
        doubted.clear();
        for (Folder folder : folders.values()) {
            folder.isDamaged = false;
            folder.replace(copy.folders.getOrDefault(folder.replica(), DiskImage.EMPTY));
        }
    }

    /** For the empty drive of another world, before a copy of that one is put back on it. */
    public void makeFoldersLike(Drive other) {
        other.folders.forEach((replica, folder) ->
                watcher.mayVoteAnew(folders.computeIfAbsent(replica, it -> new Folder(folder.cluster, it, this))));
    }

    /** The process is gone. Of what it had not synced, any beginning is kept. */
    public void crash() {
        for (Folder folder : folders.values()) {
            if (folder.opening != null) {
                folder.opening.keepSomeUnsynced();
                folder.opening = null;
            }
        }
        while (!unsyncedNotes.isEmpty() && backend.random().chance(0.5)) {
            note = Optional.of(unsyncedNotes.remove());
        }
        unsyncedNotes.clear();
    }

    /** A real node reads all its files sooner or later. */
    void findDamage() {
        for (Folder folder : folders.values()) {
            if (folder.isDamaged && folder.opening != null) {
                folder.opening.notice();
            }
        }
    }

    /** As an operator does with the folders and documents that the node has said it keeps. */
    public void removeKept() {
        doubted.clear();
        aside.stream().filter(it -> it.isKept).toList().forEach(this::remove);
    }

    /** Those that wait for an operator. */
    int keptFolders() {
        return (int) aside.stream().filter(it -> it.isKept).count();
    }

    /** As release 0.6.0 did with a document of that storage. */
    public void saveInDoubted(String storage) {
        doubted.add(storage + "-0");
    }

    /** A node asks this only about a folder that it keeps for an operator. */
    private boolean isGone(Aside folder) {
        if (!folder.isKept) {
            folder.isKept = true;
            watcher.kept(folder.wreck.shown());
        }
        return !aside.contains(folder);
    }

    private void remove(Aside folder) {
        if (aside.remove(folder)) {
            folder.onDeletion.run();
        }
    }

    /** What can be read of the folders in {@code aside/}. */
    public Stream<DiskImage> remains() {
        return aside.stream().map(it -> it.wreck.shown());
    }

    /** The same for one replica. */
    public Stream<DiskImage> remainsOf(ReplicaId replica) {
        return aside.stream().filter(it -> it.replica.equals(replica)).map(it -> it.wreck.shown());
    }

    /**
     * Takes the folders from the process that has them open, and gives an action that hands them back to it, with the files and the
     * proofs that they have now. Another process can run on them meanwhile, and must have ended by then.
     */
    Runnable snapshot() {
        Copy copy = copy();
        List<Runnable> restores = new ArrayList<>(List.of(() -> putBack(copy), this::loseProofs));
        for (Folder folder : folders.values()) {
            Folder.Proof proof = folder.proof;
            SimulatedDisk opening = folder.opening;
            folder.opening = null;
            restores.add(() -> {
                folder.proof = proof;
                folder.opening = opening;
                folder.isResumed = true;
            });
        }
        return () -> restores.forEach(Runnable::run);
    }

    /** Whether the machine's memory has any claim of a bucket. */
    public boolean hasClaim() {
        return inMemory.isPresent();
    }

    public void loseProofs() {
        inMemory = Optional.empty();
        folders.values().forEach(folder -> folder.proof = null);
    }

    /** For one run of a process. */
    public Disks mount(SimulatedWorkers workers) {
        return new Mount(workers);
    }

    long latency() {
        return backend.random().nextLong(SYNC_NANOS + slowNanos) + backend.hitch();
    }

    @Override
    public String toString() {
        return name;
    }

    private final class Mount implements Disks {
        private final SimulatedWorkers workers;
        private final Optional<byte[]> noteAtStart = note;

        Mount(SimulatedWorkers workers) {
            this.workers = workers;
        }

        @Override
        public CompletableFuture<Disk> open(
                long cluster, ReplicaId replica, boolean cold, Consumer<DiskFailure> onFailure) {
            return soon().thenApply(ready -> {
                Folder folder = closed(folders.computeIfAbsent(replica, it -> new Folder(cluster, it, Drive.this)));
                if (folder.cluster != cluster) {
                    throw folder.failure(DiskFailure.Kind.FOREIGN, "belongs to another cluster");
                } else if (folder.isDamaged) {
                    throw folder.failure(DiskFailure.Kind.DAMAGED, "is damaged");
                } else if (isUnreadable.test(replica) && !folder.image().equals(DiskImage.EMPTY)) {
                    throw folder.failure(DiskFailure.Kind.UNREADABLE, "cannot be read");
                } else if (isFull && backend.random().chance(0.5)) {
                    throw folder.failure(DiskFailure.Kind.PASSING, "is on a full disk");
                }
                folder.opening = new SimulatedDisk(Drive.this, folder, workers, onFailure);
                watcher.mayVoteAnew(folder);
                return folder.opening;
            });
        }

        @Override
        public CompletableFuture<Void> setAside(ReplicaId replica) {
            return soon().thenRun(() -> Optional.ofNullable(folders.get(replica))
                    .map(this::closed)
                    .ifPresent(folder -> {
                        Wreck wreck = folder.readable();
                        aside.add(new Aside(replica, wreck, watcher.setAside(folder, wreck.shown())));
                        folder.clear();
                    }));
        }

        @Override
        public CompletableFuture<List<Remains>> remainsOf(long cluster, ReplicaId replica) {
            return soon().thenApply(ready -> aside.stream()
                    .filter(it -> it.replica.equals(replica))
                    .<Remains>map(found -> new Remains() {
                        @Override
                        public void scan(
                                Disk.Column column, byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
                            workers.expectOffTheLoop();
                            if (column == Disk.Column.ROWS && found.readErrors > 0) {
                                found.readErrors--;
                                throw new Unavailable("it cannot read a file in aside/");
                            }
                            found.wreck.shown().scan(column, from, to, visitor);
                        }

                        @Override
                        public boolean crowdsDisk() {
                            return isCrowded();
                        }

                        @Override
                        public LeftOut leftOut() {
                            return found.wreck.hasHoles() ? LeftOut.DAMAGE : LeftOut.NOTHING;
                        }

                        @Override
                        public boolean mayHideItsEnd() {
                            return found.wreck.mayHideItsEnd();
                        }

                        @Override
                        public boolean isSpare() {
                            return found.isSpare;
                        }

                        @Override
                        public CompletableFuture<Void> markNeeded() {
                            return soon().thenRun(() -> found.isSpare = false);
                        }

                        @Override
                        public boolean isGone() {
                            return Drive.this.isGone(found);
                        }

                        @Override
                        public CompletableFuture<Void> delete() {
                            return soon().thenRun(() -> remove(found));
                        }
                    })
                    .toList());
        }

        /** The node does this of its own will, so the watcher hears of no fault that would excuse it. */
        @Override
        public CompletableFuture<Void> delete(ReplicaId replica) {
            return soon().thenRun(() ->
                    Optional.ofNullable(folders.get(replica)).map(this::closed).ifPresent(Folder::clear));
        }

        @Override
        public boolean hadFolderOf(ReplicaId replica) {
            Folder folder = folders.get(replica);
            return (folder != null && (folder.isDamaged || !folder.image().equals(DiskImage.EMPTY)))
                    || aside.stream().anyMatch(it -> it.replica.equals(replica));
        }

        @Override
        public Optional<byte[]> note() {
            return noteAtStart;
        }

        @Override
        public CompletableFuture<Void> keepNote(byte[] newNote) {
            unsyncedNotes.add(newNote);
            return soon().thenRun(() -> {
                if (isFull) {
                    throw new DiskFailure(DiskFailure.Kind.PASSING, "the disk is full", null);
                }
                while (unsyncedNotes.contains(newNote)) {
                    note = Optional.of(unsyncedNotes.remove());
                }
            });
        }

        @Override
        public Optional<byte[]> inMemory() {
            return inMemory;
        }

        @Override
        public void keepInMemory(byte[] bytes) {
            inMemory = Optional.of(bytes);
        }

        @Override
        public Optional<byte[]> witnessed() {
            return witnessed;
        }

        @Override
        public CompletableFuture<Void> keepWitnessed(byte[] heard) {
            witnessed = Optional.of(heard);
            return CompletableFuture.completedFuture(null);
        }

        @Override
        public CompletableFuture<BooleanSupplier> keepAside(ReplicaId replica) {
            if (isFull) {
                return CompletableFuture.failedFuture(new Unavailable("a folder in aside/: the disk is full"));
            }
            Folder folder = requireNonNull(folders.get(replica));
            watcher.keepsOwn(folder);
            Aside kept = new Aside(replica, folder.readable(), watcher.setAside(folder, folder.image()));
            kept.isSpare = false;
            aside.add(kept);
            watcher.kept(folder.image());
            return soon().thenApply(ready -> () -> isGone(kept));
        }

        @Override
        public Load load() {
            return new Load(0, 0, aside.size() + Math.min(1, doubted.size()));
        }

        @Override
        public CompletableFuture<List<String>> doubted() {
            return soon().thenApply(ready -> List.copyOf(doubted));
        }

        @Override
        public Space space() {
            return isFull ? new Space(bytes, 0) : new Space(bytes - freeBytes, freeBytes);
        }

        private Folder closed(Folder folder) {
            if (folder.opening != null) {
                throw folder.failure(DiskFailure.Kind.FOREIGN, "is locked");
            }
            return folder;
        }

        private CompletableFuture<Void> soon() {
            CompletableFuture<Void> turn = new CompletableFuture<>();
            workers.later(latency(), () -> turn.complete(null));
            return turn;
        }
    }
}
