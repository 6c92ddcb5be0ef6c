package dev.decant.store.archive;

import dev.decant.protocol.port.Unavailable;
import dev.decant.store.port.Buckets;
import dev.decant.store.port.DamagedObject;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Reads blocks from a bucket, and checks them. Whatever is wrong there is {@link Unavailable}. It is never an absent row, which would
 * be a wrong answer, and never a disk's failure, which would have all replicas set aside at once.
 */
public final class BlockReader {
    /** {@link Bucket#fetch}. */
    public interface Source {
        Supplier<Optional<byte[]>> fetch(String name, long offset, int length);
    }

    /** Any thread may call it. */
    public interface Listener {
        void failed(Unavailable failure);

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

    /** Begins one fetch for blocks that lie side by side. The result blocks, and is for one thread at a time. */
    public Supplier<List<BlockRows>> begin(List<Block> run) {
        int from = run.stream().mapToInt(Block::offset).min().orElseThrow();
        String name = run.get(0).object();
        Supplier<Optional<byte[]>> fetch =
                source.fetch(name, from, run.stream().mapToInt(Block::bytes).sum());
        List<BlockRows> read = new ArrayList<>();
        return () -> {
            if (read.isEmpty()) {
                read.addAll(await(name, fetch)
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

    private Optional<byte[]> await(String name, Supplier<Optional<byte[]>> fetch) {
        try {
            Optional<byte[]> bytes = fetch.get();
            if (bytes.isPresent()) {
                return bytes;
            }
            if (source.fetch(ArchiveNames.tombstoneOf(name), 0, 1).get().isEmpty()) {
                throw new Unavailable(String.valueOf(DamagedObject.missing(name).getMessage()));
            }
        } catch (Unavailable failure) {
            throw reported(failure);
        } catch (DamagedObject frozen) {
            throw reported(new Unavailable(String.valueOf(frozen.getMessage())));
        }
        if (!listener.foundDeleted(name)) {
            throw new Unavailable("the object " + name + " was deleted, as its copy has been purged");
        }
        return Optional.empty();
    }

    private BlockRows expand(Block block, byte[] bytes, int at) {
        if (bytes.length - at < block.bytes() || Block.checksumOf(bytes, at, block.bytes()) != block.checksum()) {
            throw reported(new Unavailable(
                    String.valueOf(DamagedObject.changed(block.object()).getMessage())));
        }
        byte[] shrunk = Arrays.copyOfRange(bytes, at + ObjectBuilder.HEAD_BYTES, at + block.bytes());
        return new BlockRows(block, compressor.expand(shrunk, block.plainBytes()));
    }

    private Unavailable reported(Unavailable failure) {
        listener.failed(failure);
        return failure;
    }
}
