package dev.decant.node.changes;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RecentStorageIndexTest {
    private static final String WANTED = "ab".repeat(16);
    private static final String OTHER = "cd".repeat(16);

    private final RecentStorageIndex index = new RecentStorageIndex();

    @Test
    void itStopsAtTheStorageAndWhereItsKnowledgeEnds() {
        add(100, 150, OTHER);
        add(150, 151, WANTED);
        add(151, 200, OTHER);

        assertThat(index.skipOthers(WANTED, 100, 200)).isEqualTo(150);
        assertThat(index.skipOthers(WANTED, 100, 120)).isEqualTo(120);
        assertThat(index.skipOthers(WANTED, 151, 300)).isEqualTo(200);
        assertThat(index.skipOthers(WANTED, 250, 300)).isEqualTo(250);
        assertThat(index.skipOthers(WANTED, 99, 200)).isEqualTo(99);
    }

    @Test
    void itSkipsNothingThatItHasForgotten() {
        add(0, 1, WANTED);
        add(1, (1 << 20) + 1, OTHER);
        assertThat(index.skipOthers(WANTED, 0, 10)).isZero();

        add(5 << 20, (5 << 20) + 1, OTHER);
        assertThat(index.skipOthers(WANTED, (5 << 20) - 10, 5 << 20)).isEqualTo((5 << 20) - 10);
    }

    private void add(long from, long to, String storage) {
        for (long position = from; position < to; position++) {
            index.add(position, storage);
        }
    }
}
