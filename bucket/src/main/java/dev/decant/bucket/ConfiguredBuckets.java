package dev.decant.bucket;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.util.Native;
import dev.decant.protocol.port.Unavailable;
import dev.decant.store.port.Bucket;
import dev.decant.store.port.Buckets;
import java.nio.file.Path;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;

/** Opens the buckets of a process's configuration. It asks nothing until one is used, and has nothing to stop. */
public final class ConfiguredBuckets {
    private static final int LEVEL = 1;

    private static final Buckets.Compressor ZSTD = new Buckets.Compressor() {
        @Override
        public byte[] shrink(byte[] plain) {
            loadLibrary();
            return Zstd.compress(plain, LEVEL);
        }

        @Override
        public byte[] expand(byte[] shrunk, int plainBytes) {
            loadLibrary();
            return Zstd.decompress(shrunk, plainBytes);
        }
    };

    private ConfiguredBuckets() {}

    public static Buckets open(Map<String, BucketConfig> configs, Executor loop) {
        SortedMap<String, Bucket> byName = new TreeMap<>();
        configs.forEach((name, config) ->
                byName.put(name, new ThreadedBucket(name, () -> storeOf(config), config.timeout(), loop)));
        return new Buckets(byName, ZSTD);
    }

    private static ObjectStore storeOf(BucketConfig config) {
        String folder = config.folder();
        return folder != null ? new FolderStore(Path.of(folder)) : new S3Store(config);
    }

    /** Apart from the class that uses it, which a failure to unpack it would leave unusable until a restart. */
    private static void loadLibrary() {
        try {
            Native.load();
        } catch (LinkageError notNow) {
            throw new Unavailable("Zstd's library cannot be loaded: " + notNow.getMessage());
        }
    }
}
