package dev.decant.store.replica;

import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.store.archive.Block;
import dev.decant.store.archive.BlockReader;
import dev.decant.store.archive.BlockRows;
import dev.decant.store.archive.BlockScan;
import dev.decant.store.archive.ObjectBuilder;
import dev.decant.store.format.Shard;
import dev.decant.store.port.Buckets;
import dev.decant.store.port.Disk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Where each row of one piece of a fill goes. Rows that a block has already are not stored again, so a piece that is repeated, or copied
 * from a neighbour, adds no second copy to the bucket.
 *
 * @param borrowed neighbours' blocks whose rows the piece covers, so that they bring the replica nothing that the piece would not
 * @param left for the replica's own disk, in the order of their keys
 */
record ArchivePlan(List<Block> borrowed, Optional<ObjectBuilder.Built> object, List<Row> left) {
    /** It blocks. */
    static final class Maker {
        private final Shard shard;
        private final BlockReader reader;
        private final NavigableMap<byte[], Row> rows = new TreeMap<>(Arrays::compareUnsigned);
        private final NavigableMap<byte[], Block> kept = new TreeMap<>(Arrays::compareUnsigned);
        private final List<Block> borrowed = new ArrayList<>();

        Maker(Shard shard, List<Row> piece, BlockReader reader) {
            this.shard = shard;
            this.reader = reader;
            piece.forEach(it -> rows.merge(Layout.rowKey(shard, it.key()), it, Row::merge));
        }

        /** Before {@link #borrowFrom}. */
        void passOver(List<Block> own) {
            new BlockScan(reader, own.iterator()).forEachRemaining(this::keep);
        }

        /**
         * A neighbour's object that cannot be read is no loss, as this replica then stores the rows itself.
         *
         * @param mayLack the keys that the piece need not have. A copy between replicas leaves out all that were written while its receiver
         *     was away, and most blocks may have one. Its verification compares every row, and logs those that the sender does not cover
         */
        void borrowFrom(List<Block> offered, Predicate<Key> mayLack) {
            BlockScan scan = new BlockScan(
                    reader, offered.stream().filter(this::isVacant).toList().iterator());
            try {
                scan.forEachRemaining(read -> {
                    if (isVacant(read.block()) && read.entries().stream().allMatch(it -> isCovered(it, mayLack))) {
                        borrowed.add(read.block());
                        keep(read);
                    }
                });
            } catch (Unavailable unreadable) {
                // If the whole bucket is down, the upload says so.
            }
        }

        private boolean isVacant(Block block) {
            Map.Entry<byte[], Block> next = kept.ceilingEntry(block.first());
            return next == null || !next.getValue().overlaps(block);
        }

        private boolean isCovered(Disk.Entry archived, Predicate<Key> mayLack) {
            Row row = rows.get(archived.key());
            return row == null
                    ? mayLack.test(Layout.keyOf(archived.key()))
                    : row.covers(Layout.row(row.key(), archived.value()));
        }

        private void keep(BlockRows read) {
            kept.put(read.block().last(), read.block());
            for (Disk.Entry entry : read.entries()) {
                rows.computeIfPresent(
                        entry.key(),
                        (key, row) -> Layout.row(row.key(), entry.value()).covers(row) ? null : row);
            }
        }

        /** A row with a deadline stays on the disk, whose index of deadlines only its own rows keep right. */
        ArchivePlan finish(Buckets.Compressor compressor, int blockBytes, String folder) {
            boolean isWorthAnObject = kept.isEmpty() || Rows.weight(List.copyOf(rows.values())) > 2L * blockBytes;
            ObjectBuilder object = new ObjectBuilder(compressor, blockBytes);
            List<Row> left = new ArrayList<>();
            Block[] above = {null};
            rows.forEach((key, row) -> {
                Map.Entry<byte[], Block> next = kept.ceilingEntry(key);
                if (next == null ? above[0] != null : !next.getValue().equals(above[0])) {
                    object.endBlock();
                    above[0] = next == null ? null : next.getValue();
                }
                if (isWorthAnObject
                        && (next == null || next.getValue().beginsAfter(key))
                        && Layout.deadlineKey(shard, row).isEmpty()) {
                    object.add(new Disk.Entry(key, Layout.value(new StoredRow(row, StoredRow.Logged.NEVER, false))));
                } else {
                    left.add(row);
                }
            });
            return new ArchivePlan(borrowed, object.build(folder), left);
        }
    }

    List<Block> blocks() {
        return Stream.concat(borrowed.stream(), object.stream().flatMap(it -> it.blocks().stream()))
                .toList();
    }
}
