package dev.decant.operations.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.KeyPage;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Version;
import dev.decant.store.backup.RowFile;
import dev.decant.store.backup.SavedFile;
import dev.decant.store.format.Lineage;
import dev.decant.store.port.Bucket;
import dev.decant.store.port.Buckets;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a mover holds of points and chains, whatever their size. */
class BoundedReadsTest {
    private final Map<String, byte[]> objects = new HashMap<>();
    private final Deque<Runnable> unanswered = new ArrayDeque<>();
    private final Map<Key, Row> saved = new TreeMap<>();
    private final Bucket bucket = (Bucket) Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {Bucket.class}, (self, method, given) -> {
                if (method.getName().equals("put")) {
                    objects.put((String) given[0], (byte[]) given[1]);
                    return completedFuture(null);
                }
                return get((String) given[0], (long) given[1], (int) given[2]);
            });
    private final Buckets buckets = new Buckets(new TreeMap<>(Map.of("main", bucket)), Buckets.NONE.compressor());
    private final BackupShelf shelf = new BackupShelf(bucket, buckets.compressor());
    private boolean ignoresOffsets;
    private boolean isSlow;
    private int gets;

    private CompletableFuture<Optional<byte[]>> get(String name, long offset, int length) {
        gets++;
        byte[] all = objects.get(name);
        int from = ignoresOffsets ? 0 : (int) offset;
        CompletableFuture<Optional<byte[]>> answer = new CompletableFuture<>();
        unanswered.add(() ->
                answer.complete(Optional.of(Arrays.copyOfRange(all, from, Math.min(all.length, from + length)))));
        if (!isSlow) {
            answerAll();
        }
        return answer;
    }

    private void answerAll() {
        while (!unanswered.isEmpty()) {
            unanswered.remove().run();
        }
    }

    private SavedFile file(Random random, int keys, int rows, int bytes) {
        RowFile.Builder builder = new RowFile.Builder(buckets.compressor());
        random.ints(rows, 0, keys)
                .distinct()
                .mapToObj(it -> Key.of("k" + it))
                .sorted()
                .forEach(key -> {
                    Row row = Row.document(key, new Version(1 + random.nextInt(1 << 30), 0), new byte[bytes]);
                    builder.add(row);
                    saved.merge(key, row, Row::merge);
                });
        RowFile.Built built = builder.build().orElseThrow();
        objects.put(built.file().name(), built.bytes());
        return built.file();
    }

    @ParameterizedTest
    @CsvSource({"1, 1000, 40, 1000000", "40, 30, 2, 1000000", "300, 100000, 700, 50", "60, 3, 3, 200000"})
    void overlappingFilesAreMergedWithinTheRoom(int files, int keys, int rows, int bytes) {
        Random random = new Random(files);
        ChainReader reader = new ChainReader(
                shelf,
                "",
                IntStream.range(0, files)
                        .mapToObj(it -> file(random, keys, rows, bytes))
                        .toList());
        List<Row> read = new ArrayList<>();

        for (Key cut = KeySpan.ALL.from(); !cut.equals(KeySpan.ALL.to()); ) {
            KeyPage page = reader.from(cut).join();
            assertThat(reader.heldBytes()).isLessThan(13 << 20);
            assertThat(Row.bytesOf(page.rows())).isLessThan(4 << 20);
            if (random.nextInt(20) == 0) {
                reader.release();
                assertThat(reader.heldBytes()).isZero();
            }
            // A caller may take only a part of a page.
            int taken = random.nextInt(4) == 0
                    ? page.rows().size() / 2
                    : page.rows().size();
            read.addAll(page.rows().subList(0, taken));
            cut = taken < page.rows().size() ? page.rows().get(taken).key() : page.end();
        }

        assertThat(read).isEqualTo(List.copyOf(saved.values()));
    }

    @Test
    void aBlockFromElsewhereInTheFileIsRefusedAndTheRightOneTakenLater() {
        ChainReader reader = new ChainReader(shelf, "", List.of(file(new Random(1), 1000, 5, 600_000)));
        KeyPage first = reader.from(saved.keySet().iterator().next()).join();
        ignoresOffsets = true;

        assertThatThrownBy(() -> reader.from(first.end()).join())
                .hasCauseInstanceOf(Unavailable.class)
                .hasMessageContaining("out of order");

        ignoresOffsets = false;
        assertThat(reader.from(first.end()).join().rows())
                .containsExactly(List.copyOf(saved.values()).get(1));
    }

    private static PointManifest.Entry entry(String table, String manifest) {
        return new PointManifest.Entry(table, 1, "", 0, "", manifest, true);
    }

    @Test
    void jobsShareTheReadsOfAPointAndKeepOnlyTheirOwnTable() {
        List<PointManifest.Entry> tables =
                IntStream.range(0, 300).mapToObj(it -> entry("t" + it, "")).toList();
        String point =
                shelf.put("", new PointManifest(1, 0, List.of(), tables)).join().name();
        JobRoom room = new JobRoom(buckets);
        isSlow = true;

        List<CompletableFuture<PointManifest>> reads = tables.stream()
                .map(it -> room.read(new BackupSource("main", point, it.name())))
                .toList();
        answerAll();

        assertThat(reads)
                .extracting(it -> it.join().tables())
                .isEqualTo(tables.stream().map(List::of).toList());
        assertThat(gets).isEqualTo(2);
    }

    @Test
    void aJobWaitsWhileOthersHoldTheListsOfManyFiles() {
        List<SavedFile> files = Collections.nCopies(20_000, new SavedFile("f", 1, Key.of("k".repeat(1000)), 1));
        ChainManifest.Size none = ChainManifest.Size.NOTHING;
        PointManifest.Entry table = entry(
                "t",
                shelf.put(
                                "",
                                new ChainManifest(
                                        List.of(ChainManifest.Part.of(Lineage.NONE, files, Lineage.NONE)), none, none))
                        .join()
                        .name());
        JobRoom room = new JobRoom(buckets);
        ChainManifest first = room.hold(shelf, table).join();
        room.hold(shelf, table).join();

        assertThatThrownBy(() -> room.hold(shelf, table).join()).hasMessageContaining("no room");

        room.release(first);
        assertThat(room.hold(shelf, table).join().files()).hasSize(files.size());
    }
}
