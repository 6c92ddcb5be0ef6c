package dev.decant.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.store.port.Disk.Column;
import dev.decant.store.port.DiskBatch;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RecentValuesTest {
    private static final int KEYS = 6;

    /** Lookups and writes take their steps in any order, over few keys and fewer slots. */
    private static final class History {
        final RecentValues recent = new RecentValues(4);
        final byte[][] disk = new byte[KEYS][];
        final Queue<Runnable> writes = new ArrayDeque<>();
        final List<Runnable> steps = new ArrayList<>();
        final SplittableRandom random;
        int hits;

        History(long seed) {
            random = new SplittableRandom(seed);
        }

        void step() {
            int choice = random.nextInt(16);
            if (choice == 0) {
                write();
            } else if (choice < 4) {
                lookUp(random.nextInt(KEYS));
            } else if (choice < 7 && !writes.isEmpty()) {
                writes.remove().run();
            } else if (!steps.isEmpty()) {
                steps.remove(random.nextInt(steps.size())).run();
            }
        }

        void lookUp(int key) {
            RecentValues.Entry entry = recent.lookUp(new byte[] {(byte) key});
            if (entry.isKnown()) {
                hits++;
                assertThat(entry.value().orElse(null)).isEqualTo(disk[key]);
            } else {
                steps.add(() -> {
                    Optional<byte[]> found = Optional.ofNullable(disk[key]);
                    steps.add(() -> entry.fill(found));
                });
            }
        }

        void write() {
            DiskBatch batch = new DiskBatch();
            List<Runnable> effects = new ArrayList<>();
            for (int left = random.nextInt(1, 4); left > 0; left--) {
                byte[] key = {(byte) random.nextInt(KEYS)};
                byte[] value = ByteBuffer.allocate(8).putLong(random.nextLong()).array();
                switch (random.nextInt(12)) {
                    case 0 -> {
                        batch.deleteRange(Column.ROWS, new byte[0], key);
                        effects.add(() -> Arrays.fill(disk, 0, key[0], null));
                    }
                    case 1, 2 -> {
                        batch.delete(Column.ROWS, key);
                        effects.add(() -> disk[key[0]] = null);
                    }
                    case 3 -> batch.put(Column.LOG, key, value);
                    default -> {
                        batch.put(Column.ROWS, key, value);
                        effects.add(() -> disk[key[0]] = value);
                    }
                }
            }
            Runnable end = random.nextInt(10) == 0 ? recent.beginWideChange() : recent.beginWrite(batch.changes());
            writes.add(() -> {
                effects.forEach(Runnable::run);
                steps.add(end);
            });
        }
    }

    @Test
    void aKnownValueIsWhatTheDiskHasAtThatMoment() {
        for (long seed = 0; seed < 20; seed++) {
            History history = new History(seed);
            for (int i = 0; i < 20_000; i++) {
                history.step();
            }
            assertThat(history.hits).isGreaterThan(500);
        }
    }
}
