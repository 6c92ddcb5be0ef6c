package dev.decant.storage.disk;

import dev.decant.os.QuickExit;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.JarURLConnection;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import org.rocksdb.Env;
import org.rocksdb.RocksDB;
import org.rocksdb.util.Environment;

/** Loads RocksDB's native code. By itself RocksDB unpacks it anew at each start, and every kill leaves 17 MB behind. */
public final class RocksLibrary {
    private static boolean isLoaded;

    private RocksLibrary() {}

    public static synchronized void load() {
        if (isLoaded) {
            return;
        }
        Path temporary = Path.of(System.getProperty("java.io.tmpdir"));
        try {
            RocksDB.loadLibrary(List.of(unpackInto(Folders.privateIn(temporary)).toString()));
            // Its destructor waits for every flush and compaction, and must have been made for it to be skipped.
            var unused = Env.getDefault();
            QuickExit.skipDestructors();
            isLoaded = true;
        } catch (IOException | UnsatisfiedLinkError e) {
            throw new IllegalArgumentException(
                    "cannot run RocksDB from " + temporary + "; name another folder with -Djava.io.tmpdir: " + e, e);
        }
    }

    /** Returns the library's folder. What is there already is used if its checksum is right. */
    static Path unpackInto(Path ours) throws IOException {
        String name = "/" + Environment.getJniLibraryFileName("rocksdb");
        var packed = RocksDB.class.getResource(name);
        if (packed == null) {
            throw new IOException("this release has no " + name + ": a node needs 64-bit Linux with glibc");
        }
        JarURLConnection jar = (JarURLConnection) packed.openConnection();
        long checksum = jar.getJarEntry().getCrc();
        Path folder = Files.createDirectories(ours.toAbsolutePath().resolve("rocksdb-" + Long.toHexString(checksum)));
        Path library = folder.resolve(Environment.getJniLibraryFileName("rocksdbjni"));
        try (FileChannel turn =
                FileChannel.open(folder.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            // The lock is only for unpacking, so that a node which is paused as it starts holds up no other.
            if (!has(library, checksum) && turn.lock().isValid() && !has(library, checksum)) {
                Path next = folder.resolve("next");
                try (InputStream in = jar.getInputStream()) {
                    Files.copy(in, next, StandardCopyOption.REPLACE_EXISTING);
                }
                Files.move(next, library, StandardCopyOption.ATOMIC_MOVE);
            }
        }
        return folder;
    }

    private static boolean has(Path library, long checksum) throws IOException {
        try (CheckedInputStream in = new CheckedInputStream(Files.newInputStream(library), new CRC32())) {
            in.transferTo(OutputStream.nullOutputStream());
            return in.getChecksum().getValue() == checksum;
        } catch (NoSuchFileException none) {
            return false;
        }
    }
}
