package dev.decant.store.archive;

import dev.decant.store.port.Buckets;
import dev.decant.store.port.Digests;
import dev.decant.store.port.Disk;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Makes one object of entries whose keys ascend: blocks of {@code length (4) | plain length (4) | compressed} {@link BlockRows}. Equal
 * entries give equal bytes and so the same name, whichever replica builds them.
 */
public final class ObjectBuilder {
    static final int HEAD_BYTES = 2 * Integer.BYTES;

    public record Built(String name, byte[] bytes, List<Block> blocks) {}

    private final Buckets.Compressor compressor;
    private final int blockBytes;
    private final List<byte[]> ended = new ArrayList<>();
    private final List<Block> blocks = new ArrayList<>();
    private final List<Disk.Entry> open = new ArrayList<>();
    private int openBytes;
    private int bytes;

    public ObjectBuilder(Buckets.Compressor compressor, int blockBytes) {
        this.compressor = compressor;
        this.blockBytes = blockBytes;
    }

    /** A large entry gets a block of its own, so that a read of its neighbours does not have to fetch it. */
    public void add(Disk.Entry entry) {
        int more = BlockRows.LENGTHS_BYTES + entry.key().length + entry.value().length;
        if (openBytes + more > blockBytes) {
            endBlock();
        }
        open.add(entry);
        openBytes += more;
    }

    /** No block spans this place. */
    public void endBlock() {
        if (open.isEmpty()) {
            return;
        }
        ByteBuffer plain = ByteBuffer.allocate(openBytes);
        open.forEach(it -> plain.putInt(it.key().length)
                .putInt(it.value().length)
                .put(it.key())
                .put(it.value()));
        byte[] shrunk = compressor.shrink(plain.array());
        byte[] whole = ByteBuffer.allocate(HEAD_BYTES + shrunk.length)
                .putInt(shrunk.length)
                .putInt(openBytes)
                .put(shrunk)
                .array();
        int checksum = Block.checksumOf(whole, 0, whole.length);
        blocks.add(new Block(
                "",
                bytes,
                whole.length,
                openBytes,
                checksum,
                open.get(0).key(),
                open.get(open.size() - 1).key()));
        ended.add(whole);
        bytes += whole.length;
        open.clear();
        openBytes = 0;
    }

    /** Empty if it was given no entry. */
    public Optional<Built> build(String folder) {
        endBlock();
        if (blocks.isEmpty()) {
            return Optional.empty();
        }
        ByteBuffer all = ByteBuffer.allocate(bytes);
        ended.forEach(all::put);
        String name = folder + Digests.of(all.array());
        return Optional.of(new Built(
                name,
                all.array(),
                blocks.stream()
                        .map(it -> new Block(
                                name, it.offset(), it.bytes(), it.plainBytes(), it.checksum(), it.first(), it.last()))
                        .toList()));
    }
}
