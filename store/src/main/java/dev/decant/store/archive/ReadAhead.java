package dev.decant.store.archive;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Looks keys up in a bucket. If it is told which are coming, it fetches their blocks side by side: one after the other, a thousand
 * would outlast any call's timeout. It blocks, and is for one thread at a time.
 */
public final class ReadAhead {
    private static final int MOST_BLOCKS = 64;
    private static final int MOST_KEYS = 1024;
    private static final int MOST_BYTES = 2 << 20;

    private static final class Fetch {
        final Block block;
        final Supplier<List<BlockRows>> rows;
        int keys;

        Fetch(Block block, BlockReader reader) {
            this.block = block;
            this.rows = reader.begin(List.of(block));
        }
    }

    private record Planned(byte[] key, Optional<Fetch> fetch) {}

    private final BlockReader reader;
    private final Function<byte[], Optional<Block>> blockOf;
    private final List<byte[]> coming;
    private final Queue<Planned> planned = new ArrayDeque<>();
    private final Map<Block.Id, Fetch> fetches = new HashMap<>();
    private long bytes;
    private int next;

    /** @param blockOf gives the block that would have a key */
    public ReadAhead(BlockReader reader, Function<byte[], Optional<Block>> blockOf, List<byte[]> coming) {
        this.reader = reader;
        this.blockOf = blockOf;
        this.coming = coming;
    }

    /** Any key may be asked for, but only the next of those that are coming is quick. */
    public Optional<byte[]> get(byte[] key) {
        while (next < coming.size()
                && planned.size() < MOST_KEYS
                && fetches.size() < MOST_BLOCKS
                && bytes < MOST_BYTES) {
            Optional<Block> block = blockOf.apply(coming.get(next));
            if (!planned.isEmpty()
                    && block.filter(it -> !reader.hasRoom(bytesWith(it))).isPresent()) {
                break;
            }
            planned.add(new Planned(coming.get(next++), block.map(this::use)));
        }
        // What was read ahead may be from an earlier piece of work, whose room has ended with it.
        reader.makeRoom(bytes);
        Optional<Fetch> fetch = !planned.isEmpty() && Arrays.equals(planned.element().key, key)
                ? planned.remove().fetch
                : blockOf.apply(key).map(this::use);
        fetch.ifPresent(this::release);
        return fetch.flatMap(it -> it.rows.get().get(0).get(key));
    }

    private long bytesWith(Block block) {
        return bytes + (fetches.containsKey(block.id()) ? 0 : block.plainBytes());
    }

    private Fetch use(Block block) {
        reader.makeRoom(bytesWith(block));
        Fetch fetch = fetches.computeIfAbsent(block.id(), first -> new Fetch(block, reader));
        bytes += fetch.keys++ == 0 ? block.plainBytes() : 0;
        return fetch;
    }

    private void release(Fetch fetch) {
        if (--fetch.keys == 0) {
            fetches.remove(fetch.block.id());
            bytes -= fetch.block.plainBytes();
        }
    }
}
