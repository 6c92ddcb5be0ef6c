package dev.decant.store.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.port.LatestVersion;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.store.port.StoreLimits;
import dev.decant.store.quorum.QuorumRows;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Requests that share calls, on real replicas whose pages end after a row or two. */
class SharedCallsTest {
    @Test
    void everyRequestGetsItsOwnKeysRowWhereverThePagesEnd() {
        StoreLimits limits = new StoreLimits() {
            @Override
            public int pageBytes() {
                return 300;
            }

            @Override
            public int largeRowBytes() {
                return 150;
            }
        };
        Storage storage = new Storage(TestGroup.SHARD.storage(), "hot", 1).spreadOver(List.of(TestGroup.ID));
        for (int seed = 0; seed < 20; seed++) {
            TestGroup group = new TestGroup(seed, 1, 3, limits);
            Random random = group.loop.random;
            QuorumRows rows = new QuorumRows(group.loop.of(() -> true), group.client("site0"), limits);
            List<Row> written = IntStream.range(0, 40)
                    .mapToObj(it -> group.row("k" + random.nextInt(30), random.nextInt(200)))
                    .toList();
            Map<Key, Row> newest = new HashMap<>();
            written.forEach(it -> newest.put(it.key(), it));
            group.loop.await(Async.map(written, it -> rows.write(storage, List.of(it), true)));

            List<Key> keys =
                    random.ints(60, 0, 30).mapToObj(it -> Key.of("k" + it)).toList();
            List<Optional<Row>> expected =
                    keys.stream().map(it -> Optional.ofNullable(newest.get(it))).toList();
            assertThat(group.loop.await(Async.map(keys, it -> rows.read(storage, it))))
                    .isEqualTo(expected);
            assertThat(group.loop.await(
                            Async.map(keys, it -> rows.latest(storage, it).thenApply(LatestVersion::micros))))
                    .isEqualTo(expected.stream()
                            .map(it -> it.map(Row::micros).orElse(0L))
                            .toList());
        }
    }
}
