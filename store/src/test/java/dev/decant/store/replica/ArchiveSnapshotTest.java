package dev.decant.store.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.RowHead;
import dev.decant.protocol.row.Version;
import dev.decant.store.archive.ArchiveNames;
import dev.decant.store.archive.Block;
import dev.decant.store.archive.BlockReader;
import dev.decant.store.archive.ObjectBuilder;
import dev.decant.store.call.LogCalls;
import dev.decant.store.format.Lineage;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Shard;
import dev.decant.store.format.ShardRecord;
import dev.decant.store.format.ShardState;
import dev.decant.store.format.Tagged;
import dev.decant.store.port.Buckets;
import dev.decant.store.port.Digests;
import dev.decant.store.port.Disk;
import dev.decant.store.port.StoreLimits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** A disk with blocks in a bucket must read just like one that has all rows itself. */
class ArchiveSnapshotTest {
    private static final Shard SHARD = new Shard(TestGroup.ID, "a".repeat(32), HashRange.ALL);
    private static final ArchiveNames NAMES = new ArchiveNames(7, "east", TestGroup.ID);
    private static final int KEYS = 300;

    /** Some keys are only archived, some only written, and some both, with either side the newer. */
    private static final class Archived implements BlockReader.Listener {
        final MemoryDisk disk = new MemoryDisk(new TestLoop(1));
        final Map<String, byte[]> objects = new TreeMap<>();
        final NavigableMap<Key, Row> expected = new TreeMap<>();
        final BlockReader reader = new BlockReader(this::fetch, Buckets.NONE.compressor(), this);
        final List<Block> blocks = new ArrayList<>();
        final Random random;
        int fetches;
        int failures;

        Archived(long seed) {
            random = new Random(seed);
            int blockBytes = 1 << random.nextInt(16);
            // Pieces overlap, as those of a repeated fill do.
            for (int piece = random.nextInt(4); piece >= 0; piece--) {
                List<Row> rows = someRows(0.6).stream()
                        .sorted(Comparator.comparing(Row::key))
                        .toList();
                int from = random.nextInt(rows.size());
                rows = rows.subList(from, from + 1 + random.nextInt(rows.size() - from));
                rows.forEach(it -> expected.merge(it.key(), it, Row::merge));
                ArchivePlan.Maker maker = new ArchivePlan.Maker(SHARD, rows, reader);
                maker.passOver(BlockIndex.of(disk.snapshot())
                        .within(Layout.spans(SHARD).get(0)));
                ArchivePlan plan = maker.finish(Buckets.NONE.compressor(), blockBytes, NAMES.folderOf(SHARD));
                plan.object().ifPresent(it -> objects.put(it.name(), it.bytes()));
                blocks.addAll(plan.blocks());
                plan.blocks()
                        .forEach(
                                it -> disk.column(Disk.Column.ROWS).put(Layout.blockKey(it.last()), Tagged.encode(it)));
                plan.left().forEach(this::write);
            }
            someRows(random.nextDouble() / 2).forEach(this::write);
            fetches = 0;
        }

        List<Row> someRows(double share) {
            return IntStream.range(0, KEYS)
                    .filter(it -> random.nextDouble() < share)
                    .mapToObj(it -> {
                        Version version = new Version(1 + random.nextInt(1_000), random.nextLong());
                        return random.nextInt(5) == 0
                                ? Row.deletion(Key.of("é" + it), version)
                                : Row.document(
                                        Key.of("é" + it), version, new byte[random.nextInt(1 << random.nextInt(12))]);
                    })
                    .toList();
        }

        void write(Row row) {
            expected.merge(row.key(), row, Row::merge);
            Row merged = ReplicaSnapshot.rowOf(disk.snapshot(), SHARD, row.key())
                    .map(row::merge)
                    .orElse(row);
            boolean isApart = random.nextInt(4) == 0;
            disk.column(Disk.Column.ROWS)
                    .put(
                            Layout.rowKey(SHARD, row.key()),
                            Layout.value(new StoredRow(merged, StoredRow.Logged.NOW, isApart)));
            disk.column(Disk.Column.ROWS).put(Layout.cellKey(SHARD, row.key()), merged.cell());
        }

        Supplier<Optional<byte[]>> fetch(String name, long offset, int length) {
            fetches++;
            return () -> Optional.ofNullable(objects.get(name))
                    .map(it -> Arrays.copyOfRange(
                            it, (int) Math.min(offset, it.length), (int) Math.min(it.length, offset + length)));
        }

        RowView view() {
            return new RowView(new ArchiveSnapshot(disk.snapshot(), reader), Unavailable::new);
        }

        List<Row> scan(KeySpan span, int most) {
            RowView view = view();
            List<Row> rows = new ArrayList<>();
            view.scan(SHARD, span, (key, value) -> rows.add(view.row(SHARD, key, value)) && rows.size() < most);
            return rows;
        }

        @Override
        public void failed(Block block, Unavailable failure) {
            failures++;
        }

        @Override
        public boolean foundDeleted(String object) {
            return false;
        }
    }

    private static List<Key> allKeys() {
        return IntStream.range(0, KEYS)
                .mapToObj(it -> Key.of("é" + it))
                .sorted()
                .toList();
    }

    @Property(tries = 100, seed = "1")
    void getsAndScansShowTheMergeOfBoth(@ForAll long seed) {
        Archived it = new Archived(seed);
        List<Key> keys = allKeys();

        RowView ahead = it.view().expecting(SHARD, keys);
        keys.forEach(key -> assertThat(ahead.get(SHARD, key).map(StoredRow::row))
                .isEqualTo(Optional.ofNullable(it.expected.get(key))));
        assertThat(it.fetches).isLessThanOrEqualTo(2 * it.blocks.size());
        for (int scans = 0; scans < 20; scans++) {
            int from = it.random.nextInt(KEYS - 1);
            Key to = keys.get(from + 1 + it.random.nextInt(KEYS - from - 1));
            int most = 1 + it.random.nextInt(KEYS);
            NavigableMap<Key, Row> within = it.expected.subMap(keys.get(from), true, to, false);
            assertThat(it.view().get(SHARD, to).map(StoredRow::row))
                    .isEqualTo(Optional.ofNullable(it.expected.get(to)));
            assertThat(it.scan(new KeySpan(keys.get(from), to, false), most))
                    .isEqualTo(within.values().stream().limit(most).toList());
            assertThat(it.scan(new KeySpan(keys.get(from), to, true), most))
                    .isEqualTo(
                            within.descendingMap().values().stream().limit(most).toList());
        }
    }

    @Property(tries = 100, seed = "1")
    void anObjectThatIsGoneCutOrChangedFailsTheReadAndIsReported(@ForAll long seed) {
        Archived it = new Archived(seed);
        Block block = it.blocks.get(it.random.nextInt(it.blocks.size()));
        byte[] bytes = it.objects.get(block.object());
        int at = block.offset() + it.random.nextInt(block.bytes());
        switch (it.random.nextInt(3)) {
            case 0 -> it.objects.remove(block.object());
            case 1 -> it.objects.put(block.object(), Arrays.copyOf(bytes, at));
            default -> bytes[at] ^= (byte) (1 << it.random.nextInt(8));
        }

        assertThatThrownBy(() -> it.view().get(SHARD, Layout.keyOf(block.first())))
                .isInstanceOf(Unavailable.class)
                .hasMessageContaining(block.object());
        assertThatThrownBy(() -> it.scan(KeySpan.ALL, KEYS + 1)).isInstanceOf(Unavailable.class);
        assertThat(it.failures).isEqualTo(2);
    }

    @Property(tries = 50, seed = "1")
    void aReplicaBorrowsOnlyTheBlocksThatItsPieceCovers(@ForAll long seed) {
        Archived it = new Archived(seed);
        Block spoilt = it.blocks.get(it.random.nextInt(it.blocks.size()));
        it.expected.remove(Layout.keyOf(spoilt.last()));
        boolean mayLack = it.random.nextBoolean();
        it.blocks.sort(Comparator.comparing(Block::first, Arrays::compareUnsigned));

        ArchivePlan.Maker maker = new ArchivePlan.Maker(SHARD, List.copyOf(it.expected.values()), it.reader);
        maker.borrowFrom(it.blocks, key -> mayLack);

        assertThat(maker.finish(Buckets.NONE.compressor(), 1, "").borrowed())
                .isEqualTo(it.blocks.stream()
                        .filter(block -> mayLack || !block.equals(spoilt))
                        .toList());
    }

    @Property(tries = 200, seed = "1")
    void onlyItsOwnFoldersNameAShard(@ForAll long seed, @ForAll String other) {
        Random random = new Random(seed);
        long from = random.nextLong(HashRange.ALL.to());
        Shard shard = new Shard(
                TestGroup.ID, SHARD.storage(), new HashRange(from, 1 + random.nextLong(from, HashRange.ALL.to())));

        assertThat(NAMES.shardOf(NAMES.folderOf(shard) + other)).contains(shard);
        assertThat(NAMES.shardOf(NAMES.shards() + other)).isEmpty();
        assertThat(new ArchiveNames(8, "east", TestGroup.ID).shardOf(NAMES.folderOf(shard)))
                .isEmpty();
        assertThat(new ArchiveNames(7, "west", TestGroup.ID).shardOf(NAMES.folderOf(shard)))
                .isEmpty();
    }

    /** Objects and tombstones outlast releases. */
    @Property(tries = 1)
    void theFormatStaysAsItIs() {
        ObjectBuilder builder = new ObjectBuilder(Buckets.NONE.compressor(), 100);
        builder.add(new Disk.Entry(new byte[] {1}, new byte[] {2, 3}));

        ObjectBuilder.Built built = builder.build(new ArchiveNames(7, "east", 1 << 16).folderOf(SHARD))
                .orElseThrow();

        String shard = SHARD.storage() + "-0000000000000000-4000000000000000";
        assertThat(HexFormat.of().formatHex(built.bytes())).isEqualTo("0000000b0000000b0000000100000002010203");
        assertThat(built.name())
                .isEqualTo(
                        "archive/0000000000000007/east/00000000010000/rows/" + shard + "/" + Digests.of(built.bytes()));
        assertThat(ArchiveNames.tombstoneOf(built.name()))
                .isEqualTo("archive/0000000000000007/east/00000000010000/purged/" + shard);
    }

    /** A block may hide any number of large rows of the disk, which would all be loaded and none counted. */
    @Property(tries = 10)
    void aFeedsTwinsAreSoughtOnTheDiskAlone(@ForAll long seed) {
        Archived it = new Archived(seed);
        ShardRecord filled = new ShardRecord(SHARD, ShardState.FILLED, "t", Lineage.NONE, LogVector.EMPTY);
        it.disk.column(Disk.Column.STATE).put(Layout.recordKey(SHARD), Tagged.encode(filled));
        Snapshot snapshot =
                (Snapshot) ReplicaSnapshot.of(TestGroup.ID, new ArchiveSnapshot(it.disk.snapshot(), it.reader));
        List<RowHead> heads = it.expected.values().stream().map(Row::head).toList();

        new TwinFinder(snapshot, new LogCalls.AskTwins(SHARD, LogVector.EMPTY, heads), StoreLimits.STANDARD).find();

        assertThat(it.fetches).isZero();
    }
}
