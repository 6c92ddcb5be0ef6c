package dev.decant.storage.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.decant.store.port.DiskFailure;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteOptions;

/** Opens the database in a replica's folder, and leaves the note in its proof only if nothing has been lost. */
record ReplicaFolder(Path path, Identity identity, DiskProfile profile) {
    private static final byte[] OWNER = "owner".getBytes(UTF_8);
    private static final String OPENING = "opening";

    Database open(RocksEngine engine, Proof proof) throws IOException, RocksDBException {
        if (Folders.names(path).isEmpty()) {
            proof.dropNote();
            return create(engine, proof);
        }
        if (!identity.isOn(path)) {
            throw Failures.damaged(path.resolve(Identity.FILE) + " is missing or damaged");
        }
        // On a full disk, this may be the room that the opening needs.
        Folders.deleteAll(path.resolve(Staging.FOLDER));
        for (String name : Folders.names(path)) {
            if (name.endsWith(".log")) {
                RecordFile.wholeBytes(path.resolve(name));
            }
        }
        ManifestEnd found = manifestBeforeOpening();
        if (!found.reaches(proof.manifest())) {
            proof.dropNote();
        }
        Database database = new Database(engine, path, profile, false);
        return prepare(database, proof, rocks -> {
            byte[] owner = rocks.get(database.own(), OWNER);
            if (owner == null) {
                throw Failures.damaged(path + " has lost even its first write");
            }
            identity.require(owner, path);
            if (!found.reaches(Tally.of(database).lastIngest())) {
                throw Failures.damaged("the MANIFEST in " + path + " has lost an ingest that later writes rely on");
            }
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

    /** The identity comes last, so a folder that a kill has left half made counts as damaged. */
    private Database create(RocksEngine engine, Proof proof) throws IOException, RocksDBException {
        Folders.create(path);
        try {
            Database database = new Database(engine, path, profile, true);
            return prepare(database, proof, rocks -> {
                try (WriteOptions options = new WriteOptions()) {
                    rocks.put(database.own(), options.setSync(true), OWNER, identity.bytes());
                }
                identity.putOn(path);
            });
        } catch (RocksDBException | DiskFailure e) {
            if (Failures.of(e).kind() == DiskFailure.Kind.PASSING) {
                Folders.deleteAll(path);
            }
            throw e;
        }
    }

    private Database prepare(Database database, Proof proof, Database.Action claim) {
        try {
            database.run(claim);
            long tally = Tally.of(database).sum();
            if (!proof.agreesWith(tally)) {
                proof.dropNote();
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
