package dev.decant.storage.disk;

import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.store.format.ReplicaId;
import dev.decant.store.port.Disk;
import dev.decant.store.port.DiskFailure;
import dev.decant.store.port.Disks;
import dev.decant.store.port.Remains;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.rocksdb.RocksDBException;

/**
 * A node's data folder. It has the files {@code identity}, {@code note} and {@code note.spare}, a folder for each replica in {@code replicas/},
 * and in {@code aside/} those that were found damaged, or are from before a collection.
 */
public final class RocksDisks implements Disks, AutoCloseable {
    /** @param memoryBytes for the blocks and the write buffers of all replicas together */
    public record Setup(Path folder, String node, String site, long memoryBytes, int cores) {}

    static final String ASIDE = "aside";

    private static final String WITNESSED = "witnessed";
    private static final String DELETED = "deleted";
    static final String DOUBTED = "doubted";

    private final Path folder;
    private final Proofs proofs;
    private final NodeMemory memory;
    private final Executor loop;
    private final DiskActivity activity;
    private final NoteFile note;
    private final Optional<byte[]> noteAtStart;
    private final Optional<byte[]> witnessedAtStart;
    private final Set<String> foldersAtStart = new HashSet<>();
    private final Room room;
    private final BadSectors badSectors = new BadSectors(System::nanoTime);
    private final RocksEngine engine;
    private final DiskThreads threads;
    private final Upkeep upkeep;
    private final Map<ReplicaId, RocksDisk> open = new ConcurrentHashMap<>();

    /** The last thing that was asked for each replica, and for the note, until it is done. The next waits for it. */
    private final Map<Object, CompletableFuture<?>> underWay = new ConcurrentHashMap<>();

    private volatile boolean isClosed;

    /**
     * The caller has locked the folder.
     *
     * @throws DiskFailure if the folder is not this node's
     */
    public RocksDisks(Setup setup, Proofs proofs, Executor loop, CompactionBudget budget, DiskActivity activity)
            throws IOException {
        this.folder = setup.folder.toAbsolutePath();
        this.proofs = proofs;
        this.memory = new NodeMemory(proofs, folder);
        this.loop = loop;
        this.activity = activity;
        claim(folder, Identity.ofNode(setup.node, setup.site));
        Folders.deleteAll(folder.resolve(DELETED));
        proofs.dropOrphans();
        note = new NoteFile(folder);
        noteAtStart = note.latest();
        witnessedAtStart = witnessedIn(folder);
        foldersAtStart.addAll(Folders.names(folder.resolve("replicas")));
        Folders.names(folder.resolve(ASIDE)).forEach(name -> foldersAtStart.add(name.replaceFirst("\\.[0-9]+$", "")));
        room = new Room(folder);
        RocksLibrary.load();
        engine = new RocksEngine(setup.memoryBytes, setup.cores, budget, room);
        threads = new DiskThreads(loop, setup.cores);
        upkeep = new Upkeep(engine, budget, activity, open.values(), folder, room, note);
    }

    /**
     * It needs no lock, which the old node may still hold.
     *
     * @throws DiskFailure if the folder is that of a release before 0.3.0
     */
    public static void refuseOldFolder(Path folder) {
        if (Stream.of("commitlog", "data/system_schema", "system_schema")
                .anyMatch(it -> Files.exists(folder.resolve(it)))) {
            throw Failures.foreign(folder + " is the folder of a node on Cassandra, whose files this node cannot read."
                    + " Leave it to that node, give this one an empty folder, and move the tables with `decant upgrade`"
                    + " of release 0.6.0 (commit 1827d500)");
        }
    }

    private static void claim(Path folder, Identity node) throws IOException {
        refuseOldFolder(folder);
        Folders.create(folder);
        if (!node.isOn(folder)) {
            node.putOn(folder);
        }
    }

    /** From now on files are watched, compaction is paced, and space is given back. */
    public void startUpkeep() {
        upkeep.start();
    }

    @Override
    public CompletableFuture<Disk> open(
            long cluster, ReplicaId replica, boolean cold, Consumer<DiskFailure> onFailure) {
        CompletableFuture<RocksDisk> opening = inTurn(replica, () -> {
            requireClosed(replica);
            tryTheDisk();
            RocksDisk disk = openLocked(cluster, replica, cold);
            open.put(replica, disk);
            Async.detach(disk.closed().thenRun(() -> open.remove(replica, disk)));
            return disk;
        });
        return opening.thenApply(disk -> {
            disk.database()
                    .onFailure(failure -> loop.execute(() -> {
                        if (!disk.isClosing()) {
                            onFailure.accept(badSectors.judge(failure));
                        }
                    }));
            return disk;
        });
    }

    private void tryTheDisk() {
        badSectors.excuseIfNothingReads(() -> TrialReads.in(folder.resolve("replicas"), folder.resolve(ASIDE)));
    }

    private RocksDisk openLocked(long cluster, ReplicaId replica, boolean cold) throws IOException {
        Proof proof = proofs.take(cluster, replica, folder);
        Database database = null;
        try {
            database = new ReplicaFolder(
                            folderOf(replica), Identity.ofReplica(cluster, replica), DiskProfile.of(replica, cold))
                    .open(engine, proof);
            return new RocksDisk(database, proof, threads, room, activity);
        } catch (IOException | RocksDBException | RuntimeException e) {
            if (database != null) {
                database.close();
            }
            proof.close();
            if (e instanceof RuntimeException bug && !(e instanceof DiskFailure)) {
                throw bug;
            }
            throw badSectors.judge(Failures.of(e));
        }
    }

    @Override
    public CompletableFuture<Void> setAside(ReplicaId replica) {
        return inTurn(replica, () -> {
                    Path moved = moveInto(ASIDE, replica);
                    return Files.isDirectory(moved)
                            && moved.resolve(RocksRemains.SPARE).toFile().createNewFile();
                })
                .thenAccept(moved -> {});
    }

    @Override
    public CompletableFuture<Void> delete(ReplicaId replica) {
        // It is renamed first, so that a kill leaves no part of a database in its place.
        return inTurn(replica, () -> {
                    Folders.deleteAll(moveInto(DELETED, replica));
                    // A mover that saw the folder gone, and the disk as full as before, would move one more replica.
                    room.measure();
                    return true;
                })
                .thenAccept(deleted -> {});
    }

    /** What belongs to another cluster is left as it is. */
    @Override
    public CompletableFuture<List<Remains>> remainsOf(long cluster, ReplicaId replica) {
        return inTurn(ASIDE, () -> {
                    tryTheDisk();
                    Identity identity = Identity.ofReplica(cluster, replica);
                    List<Remains> all = new ArrayList<>();
                    long asideBytes = Folders.bytesIn(folder.resolve(ASIDE));
                    boolean isCrowded =
                            asideBytes + asideBytes / 2 > folder.toFile().getUsableSpace();
                    for (String name : new TreeSet<>(Folders.names(folder.resolve(ASIDE)))) {
                        Path path = folder.resolve(ASIDE).resolve(name);
                        if (name.startsWith(replica + ".")
                                && CheckedFile.read(path.resolve(Identity.FILE)).stream()
                                        .allMatch(it -> Arrays.equals(it, identity.bytes()))) {
                            RocksRemains remains =
                                    new RocksRemains(path, this::changeRemains, new Omissions(badSectors), isCrowded);
                            if (remains.mayBelongTo(identity)) {
                                all.add(remains);
                            }
                        }
                    }
                    return all;
                })
                .exceptionally(RocksDisks::forNow);
    }

    private CompletableFuture<Void> changeRemains(DiskThreads.Chore<?> chore) {
        return inTurn(ASIDE, chore).thenAccept(changed -> {}).exceptionally(RocksDisks::forNow);
    }

    /** No failure of a folder that was set aside is one of its replica. */
    @SuppressWarnings("TypeParameterUnusedInFormals") // it never returns
    private static <T> T forNow(Throwable failure) {
        throw new Unavailable(
                "a folder in " + ASIDE + "/: " + Async.cause(failure).getMessage(), Async.cause(failure));
    }

    private Path moveInto(String name, ReplicaId replica) throws IOException {
        requireClosed(replica);
        proofs.drop(replica, folder);
        return moveInto(name, replica, folderOf(replica));
    }

    private Path moveInto(String name, ReplicaId replica, Path from) throws IOException {
        Path into = folder.resolve(name);
        Path to = Stream.iterate(1, number -> number + 1)
                .map(number -> into.resolve(replica + "." + number))
                .filter(it -> !Files.exists(it))
                .findFirst()
                .orElseThrow();
        if (Files.exists(from)) {
            Folders.create(into);
            Files.move(from, to, StandardCopyOption.ATOMIC_MOVE);
            Folders.sync(into);
            Folders.sync(Folders.parentOf(from));
        }
        return to;
    }

    @Override
    public boolean hadFolderOf(ReplicaId replica) {
        return foldersAtStart.contains(replica.toString());
    }

    @Override
    public Optional<byte[]> note() {
        return noteAtStart;
    }

    @Override
    public CompletableFuture<Void> keepNote(byte[] next) {
        return inTurn(note, () -> {
                    note.keep(next);
                    return true;
                })
                .thenAccept(kept -> {});
    }

    @Override
    public Optional<byte[]> inMemory() {
        return memory.read();
    }

    @Override
    public void keepInMemory(byte[] bytes) {
        memory.keep(bytes);
    }

    @Override
    public Optional<byte[]> witnessed() {
        return witnessedAtStart;
    }

    /** No start fails for it, as the callers tell it all again. */
    private static Optional<byte[]> witnessedIn(Path folder) {
        try {
            return CheckedFile.read(folder.resolve(WITNESSED));
        } catch (IOException unreadable) {
            return Optional.empty();
        }
    }

    @Override
    public CompletableFuture<Void> keepWitnessed(byte[] heard) {
        return inTurn(WITNESSED, () -> {
                    CheckedFile.overwrite(folder.resolve(WITNESSED), heard);
                    return true;
                })
                .thenAccept(kept -> {});
    }

    @Override
    public CompletableFuture<BooleanSupplier> keepAside(ReplicaId replica) {
        // In the replica's turn, so that its next run cannot look into aside/ too early to find the folder.
        return this.<BooleanSupplier>inTurn(replica, () -> {
                    RocksDisk disk = open.get(replica);
                    if (disk == null) {
                        throw Failures.passing("replica " + replica + " is closed");
                    }
                    // It is made where the next start would delete it, so that a kill leaves no part of it in aside/.
                    Path made = folder.resolve(DELETED).resolve(replica + ".kept");
                    Folders.create(folder.resolve(DELETED));
                    Folders.deleteAll(made);
                    disk.database().linkInto(made);
                    Files.copy(folderOf(replica).resolve(Identity.FILE), made.resolve(Identity.FILE));
                    Path kept = moveInto(ASIDE, replica, made);
                    upkeep.countSetAside();
                    return () -> Files.notExists(kept);
                })
                .exceptionally(RocksDisks::forNow);
    }

    @Override
    public CompletableFuture<List<String>> doubted() {
        return inTurn(DOUBTED, () -> List.copyOf(Folders.names(folder.resolve(DOUBTED))));
    }

    @Override
    public Space space() {
        return room.space();
    }

    @Override
    public Load load() {
        return upkeep.load();
    }

    /** What the blocks and the write buffers take now. */
    public long memoryBytes() {
        return engine.memoryBytes();
    }

    /** How many replicas have a flush, a compaction or reclaiming under way or due. */
    public int compacting() {
        return upkeep.busyDisks();
    }

    /** What compaction has read since the start. */
    public long compactedBytes() {
        return engine.compactedBytes();
    }

    /** Blocks until every disk has done what was queued, and is closed. Not on the loop. */
    @Override
    public void close() {
        synchronized (this) {
            isClosed = true;
        }
        underWay.values().forEach(it -> it.handle((result, failure) -> true).join());
        List<RocksDisk> disks = List.copyOf(open.values());
        disks.forEach(disk -> Async.detach(disk.close()));
        disks.forEach(disk -> disk.closed().join());
        memory.close();
        upkeep.close();
        threads.close();
        engine.close();
    }

    Path folderOf(ReplicaId replica) {
        return folder.resolve("replicas").resolve(replica.toString());
    }

    Upkeep upkeep() {
        return upkeep;
    }

    private void requireClosed(ReplicaId replica) {
        RocksDisk disk = open.get(replica);
        if (disk != null && !disk.closed().isDone()) {
            throw Failures.foreign("replica " + replica + " is open already");
        }
    }

    private synchronized <T> CompletableFuture<T> inTurn(Object subject, DiskThreads.Chore<T> chore) {
        if (isClosed) {
            return CompletableFuture.failedFuture(Failures.passing("the node is stopping"));
        }
        CompletableFuture<T> done =
                threads.after(underWay.getOrDefault(subject, CompletableFuture.completedFuture(null)), chore);
        underWay.put(subject, done);
        Async.whenEnded(done, (result, failure) -> underWay.remove(subject, done));
        return threads.onLoop(done);
    }
}
