package dev.decant.storage.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteOptions;

/** Opens the database in a replica's folder, and leaves the note in its proof only if nothing has been lost. */
record ReplicaFolder(Path path, Identity identity, DiskProfile profile) {
    static final byte[] OWNER = "owner".getBytes(UTF_8);
    private static final String OPENING = "opening";

    /** Without an identity beside it, it says that the folder was still being made, and holds nothing. */
    static final String UNFINISHED = "unfinished";

    Database open(RocksEngine engine, Proof proof) throws IOException, RocksDBException {
        List<String> names = Folders.names(path);
        if (names.isEmpty() || (names.contains(UNFINISHED) && !names.contains(Identity.FILE))) {
            proof.dropNote();
            return create(engine, proof);
        }
        // The file only spares another's folder the opening. The database says whose it is, too.
        boolean isNamed = identity.isOn(path);
        // On a full disk, this may be the room that the opening needs.
        Folders.deleteAll(path.resolve(Staging.FOLDER));
        // A note is of this boot, so then no power was lost.
        List<String> checked = proof.note().isEmpty() ? TornTail.cutIn(path) : List.of();
        for (String name : names) {
            if (name.endsWith(".log") && !checked.contains(name)) {
                RecordFile.wholeBytes(path.resolve(name));
            }
        }
        ManifestEnd.mendCurrent(path);
        ManifestEnd found = manifestBeforeOpening();
        if (!found.reaches(proof.manifest())) {
            proof.refute();
        }
        Database database = new Database(engine, path, profile, false);
        return prepare(database, proof, rocks -> {
            byte[] owner = rocks.get(database.own(), OWNER);
            if (owner == null) {
                throw Failures.damaged(path + " has lost even its first write");
            }
            identity.require(owner, path);
            Tally tally = Tally.of(database);
            tally.requireAllBeforeIngest(path);
            if (!found.reaches(tally.lastIngest())) {
                throw Failures.damaged("the MANIFEST in " + path + " has lost an ingest that later writes rely on");
            }
            if (!isNamed) {
                identity.putOn(path);
            }
            Files.deleteIfExists(path.resolve(UNFINISHED));
            Files.delete(path.resolve(OPENING));
            Folders.sync(path);
        });
    }

    /** An opening writes a new MANIFEST from what it could read. So what was found is kept until it has been judged. */
    private ManifestEnd manifestBeforeOpening() throws IOException {
        ManifestEnd found = ManifestEnd.readableIn(path);
        Optional<ManifestEnd> earlier = CheckedFile.read(path.resolve(OPENING))
                .map(kept -> ManifestEnd.unpack(ByteBuffer.wrap(kept).getLong()))
                .filter(found::reaches);
        if (earlier.isPresent()) {
            return earlier.get();
        }
        CheckedFile.write(
                path.resolve(OPENING),
                ByteBuffer.allocate(Long.BYTES).putLong(found.pack()).array());
        return found;
    }

    private Database create(RocksEngine engine, Proof proof) throws IOException, RocksDBException {
        Folders.create(path);
        Files.write(path.resolve(UNFINISHED), new byte[0]);
        for (String name : Folders.names(path)) {
            if (!name.equals(UNFINISHED)) {
                Folders.deleteAll(path.resolve(name));
            }
        }
        Folders.sync(path);
        Database database = new Database(engine, path, profile, true);
        return prepare(database, proof, rocks -> {
            try (WriteOptions options = new WriteOptions()) {
                rocks.put(database.own(), options.setSync(true), OWNER, identity.bytes());
            }
            identity.putOn(path);
            Files.delete(path.resolve(UNFINISHED));
            Folders.sync(path);
        });
    }

    private Database prepare(Database database, Proof proof, Database.Action claim) {
        try {
            database.run(claim);
            long tally = Tally.of(database).sum();
            if (!proof.agreesWith(tally)) {
                proof.refute();
            }
            proof.count(tally);
            proof.expect(tally);
            database.run(rocks -> {
                proof.count(ManifestEnd.of(path));
                Files.createDirectory(path.resolve(Staging.FOLDER));
            });
            return database;
        } catch (RuntimeException e) {
            database.close();
            throw e;
        }
    }
}
