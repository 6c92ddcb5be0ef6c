package dev.decant.store.port;

import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.port.Unavailable;
import java.util.Collections;
import java.util.SortedMap;

/** The buckets that a process's configuration names, and how what is put there is compressed. */
public record Buckets(SortedMap<String, Bucket> byName, Compressor compressor) {
    /** For a process that has no bucket, and so compresses nothing. */
    public static final Buckets NONE = new Buckets(Collections.emptySortedMap(), new Compressor() {
        @Override
        public byte[] shrink(byte[] plain) {
            return plain;
        }

        @Override
        public byte[] expand(byte[] shrunk, int plainBytes) {
            return shrunk;
        }
    });

    /** Any thread may call it. */
    public interface Compressor {
        byte[] shrink(byte[] plain);

        /** Only for bytes whose checksum is right. */
        byte[] expand(byte[] shrunk, int plainBytes);
    }

    /** For a name that an operator has given. */
    public void requireKnown(String name) {
        if (!byName.containsKey(name)) {
            throw new RequestRefused(
                    RequestRefused.Kind.INVALID,
                    "unknown-bucket",
                    byName.isEmpty()
                            ? "this cluster's topology names no bucket"
                            : "the buckets are " + String.join(", ", byName.keySet()));
        }
    }

    /** Other processes may have been configured already, so a lack is no refusal. */
    public Bucket named(String name) {
        Bucket bucket = byName.get(name);
        if (bucket == null) {
            throw new Unavailable("this process's configuration has no bucket " + name);
        }
        return bucket;
    }
}
