package dev.decant.store.archive;

import dev.decant.protocol.port.Unavailable;
import dev.decant.store.port.Buckets;
import dev.decant.store.port.DamagedObject;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Reads blocks from a bucket, and checks them. Whatever is wrong there is {@link Unavailable}. It is never an absent row, which would
 * be a wrong answer, and never a disk's failure, which would have all replicas set aside at once.
 */
public final class BlockReader {
    /** A block takes the heap as it was fetched, expanded, cut into entries, and made into rows. */
    private static final int HEAP_FOR_A_BYTE = 4;

    /** {@link Bucket#fetch}, and the room for it. */
    public interface Source {
        Supplier<Optional<byte[]>> fetch(String name, long offset, int length);

        /** {@link Workers#hold}. */
        default void hold(long bytes) {}

        default boolean tryToHold(long bytes) {
            return true;
        }
    }

    /** Any thread may call it. */
    public interface Listener {
        /** Its reason is {@code BAD_OBJECT} if the bucket has answered, and the block's object is missing, changed or frozen. */
        void failed(Block block, Unavailable failure);

        /** The object is gone, and its shard has a tombstone. Says whether its blocks may be shown as empty. */
        boolean foundDeleted(String object);
    }

    private final Source source;
    private final Buckets.Compressor compressor;
    private final Listener listener;

    public BlockReader(Source source, Buckets.Compressor compressor, Listener listener) {
        this.source = source;
        this.compressor = compressor;
        this.listener = listener;
    }

    public BlockReader telling(Listener other) {
        return new BlockReader(source, compressor, other);
    }

    /** Before any fetch, for all blocks that the caller will then have at once. It blocks. */
    void makeRoom(long plainBytes) {
        source.hold(HEAP_FOR_A_BYTE * plainBytes);
    }

    boolean hasRoom(long plainBytes) {
        return source.tryToHold(HEAP_FOR_A_BYTE * plainBytes);
    }

    /** Begins one fetch for blocks that lie side by side. The result blocks, and is for one thread at a time. */
    Supplier<List<BlockRows>> begin(List<Block> run) {
        Supplier<Optional<byte[]>> fetch = beginChecked(run);
        int from = offsetOf(run);
        List<BlockRows> read = new ArrayList<>();
        return () -> {
            if (read.isEmpty()) {
                read.addAll(fetch.get()
                        .map(bytes -> run.stream()
                                .map(it -> expand(it, bytes, it.offset() - from))
                                .toList())
                        .orElseGet(() -> run.stream()
                                .map(it -> new BlockRows(it, new byte[0]))
                                .toList()));
            }
            return read;
        };
    }

    /**
     * Reads a few megabytes of blocks side by side, only to check them. It blocks, and fails if the bucket does.
     *
     * @return what is wrong with each object that is bad
     */
    public Map<String, String> check(List<Block> blocks, int bytesInAFetch) {
        source.hold(blocks.stream().mapToLong(Block::bytes).sum());
        List<List<Block>> runs = Block.inRuns(blocks, bytesInAFetch);
        List<Supplier<Optional<byte[]>>> fetches =
                runs.stream().map(this::beginChecked).toList();
        Map<String, String> bad = new TreeMap<>();
        for (int i = 0; i < runs.size(); i++) {
            try {
                var unused = fetches.get(i).get();
            } catch (Unavailable failure) {
                if (Unavailable.Reason.of(failure) != Unavailable.Reason.BAD_OBJECT) {
                    throw failure;
                }
                bad.put(runs.get(i).get(0).object(), String.valueOf(failure.getMessage()));
            }
        }
        return bad;
    }

    private static int offsetOf(List<Block> run) {
        return run.stream().mapToInt(Block::offset).min().orElseThrow();
    }

    /** The result is empty for an object that was deleted. */
    private Supplier<Optional<byte[]>> beginChecked(List<Block> run) {
        int from = offsetOf(run);
        String name = run.get(0).object();
        Supplier<Optional<byte[]>> fetch =
                source.fetch(name, from, run.stream().mapToInt(Block::bytes).sum());
        return () -> {
            try {
                Optional<byte[]> bytes = await(run.get(0), fetch);
                bytes.ifPresent(got -> run.forEach(it -> requireIntact(it, got, it.offset() - from)));
                return bytes;
            } catch (DamagedObject damage) {
                Unavailable failure =
                        new Unavailable(Unavailable.Reason.BAD_OBJECT, String.valueOf(damage.getMessage()), null);
                listener.failed(run.get(0), failure);
                throw failure;
            }
        };
    }

    private Optional<byte[]> await(Block first, Supplier<Optional<byte[]>> fetch) {
        String name = first.object();
        try {
            Optional<byte[]> bytes = fetch.get();
            if (bytes.isPresent()) {
                return bytes;
            }
            if (source.fetch(ArchiveNames.tombstoneOf(name), 0, 1).get().isEmpty()) {
                throw DamagedObject.missing(name);
            }
        } catch (Unavailable failure) {
            listener.failed(first, failure);
            throw failure;
        }
        if (!listener.foundDeleted(name)) {
            throw new Unavailable("the object " + name + " was deleted, as its copy has been purged");
        }
        return Optional.empty();
    }

    private static void requireIntact(Block block, byte[] bytes, int at) {
        if (bytes.length - at < block.bytes() || Block.checksumOf(bytes, at, block.bytes()) != block.checksum()) {
            throw DamagedObject.changed(block.object());
        }
    }

    private BlockRows expand(Block block, byte[] bytes, int at) {
        byte[] shrunk = Arrays.copyOfRange(bytes, at + ObjectBuilder.HEAD_BYTES, at + block.bytes());
        return new BlockRows(block, compressor.expand(shrunk, block.plainBytes()));
    }
}
