package dev.decant.bucket;

import dev.decant.store.port.Bucket;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** The calls of a {@link Bucket}, with the same promises. They block, and any thread may make them. A list may be in any order. */
interface ObjectStore {
    void put(String name, byte[] bytes) throws IOException;

    Optional<byte[]> get(String name, long offset, int length) throws IOException;

    /** The same, for a small range that is most likely there. */
    default Optional<byte[]> fetch(String name, long offset, int length) throws IOException {
        return get(name, offset, length);
    }

    List<Bucket.Entry> list(String folder) throws IOException;

    void delete(String name) throws IOException;

    boolean hasOldVersions(String folder) throws IOException;

    void deleteOldVersions(String folder) throws IOException;
}
