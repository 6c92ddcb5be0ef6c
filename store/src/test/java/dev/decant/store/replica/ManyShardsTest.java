package dev.decant.store.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.row.Amendments;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.DeadlineCalls;
import dev.decant.store.format.Lineage;
import dev.decant.store.format.Shard;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What routine calls cost a replica that has many shards. */
class ManyShardsTest {
    private static final List<Shard> SHARDS =
            IntStream.rangeClosed(1, 200).mapToObj(TestGroup::shard).toList();
    private static final int SCANS_PER_SIZE = 3;

    private final TestGroup group = new TestGroup(1, 1, 1, new TinyLimits(1 << 20));
    private final TestLoop loop = group.loop;
    private final TestGroup.Node node = group.node(0);

    @BeforeEach
    void fill() {
        SHARDS.forEach(it -> loop.await(node.run().markFilled(it, "t", Lineage.NONE)));
        writeToAll("a");
    }

    private void write(Shard shard, Row row) {
        loop.await(node.run().write(shard, List.of(row), true));
    }

    private void writeToAll(String key) {
        SHARDS.forEach(it -> write(it, group.row(key, 5)));
        node.disk.rowScans = 0;
    }

    private static Row expiring(Row row) {
        return row.until(new Amendments.Deadline(0, 5));
    }

    private CompletableFuture<List<Shard>> poll() {
        return group.client("site0")
                .peers()
                .call(node.self, DeadlineCalls.SHARDS, new DeadlineCalls.AskShards(0, 5), Duration.ofSeconds(5))
                .thenApply(it -> it.body().shards().stream()
                        .map(DeadlineCalls.DueShard::shard)
                        .toList());
    }

    private List<Long> sizes(List<Shard> shards) {
        return loop.await(node.run().sizesOf(shards));
    }

    @Test
    void writesWithoutDeadlinesCostPollsNoScan() {
        loop.await(poll());
        writeToAll("b");
        for (int i = 0; i < 25; i++) {
            assertThat(loop.await(poll())).isEmpty();
        }
        assertThat(node.disk.rowScans).isZero();
    }

    @Test
    void theNextPollFindsADeadlineHoweverItCame() {
        loop.await(poll());
        Shard written = SHARDS.get(7);
        Shard loaded = SHARDS.get(150);
        Shard filling = TestGroup.shard(201);
        write(written, expiring(group.row("k", 5)));
        List<Row> rows =
                group.rows("r", 50, 20).stream().map(ManyShardsTest::expiring).toList();
        for (Shard shard : List.of(loaded, filling)) {
            loop.await(node.run().load(List.of(new LocalReplica.Piece(shard, rows)), Optional.empty()));
        }
        assertThat(node.disk.ingests).isPositive();
        assertThat(loop.await(poll())).containsExactly(written, loaded);

        loop.await(node.run().markFilled(filling, "t", Lineage.NONE));
        write(written, group.row("k", 5));
        assertThat(loop.await(poll())).containsExactly(loaded, filling);

        node.kill();
        node.start();
        group.awaitVotes(Duration.ofMinutes(1));
        assertThat(loop.await(poll())).containsExactly(loaded, filling);
        loop.await(node.run().seal(loaded));
        assertThat(loop.await(poll())).containsExactly(filling);
    }

    @Test
    void aDeadlineThatIsWrittenDuringAPollIsFoundByTheNext() {
        for (Shard shard : SHARDS) {
            CompletableFuture<List<Shard>> during = poll();
            write(shard, expiring(group.row("k", 5)));
            assertThat(loop.await(poll())).contains(shard);
            loop.await(during);
        }
    }

    @Test
    void callersShareOneLookAtEachShardAndOneWorker() {
        loop.until(() -> node.disk.working == 0, TestGroup.SOON);
        node.disk.mostWorking = 0;
        loop.await(Async.map(
                List.of(1, 2, 3, 4),
                it -> CompletableFuture.allOf(poll(), node.run().sizesOf(SHARDS))));
        assertThat(node.disk.rowScans).isEqualTo((1 + SCANS_PER_SIZE) * SHARDS.size());
        assertThat(node.disk.mostWorking).isOne();
    }

    @Test
    void aSurveyMeasuresOnlyWhatHasChangedMuchOrLongAgo() {
        List<Long> before = sizes(SHARDS);
        write(SHARDS.get(0), group.row("large", 100_000));
        writeToAll("b");
        assertThat(sizes(SHARDS).get(0)).isGreaterThan(100_000);
        assertThat(node.disk.rowScans).isEqualTo(SCANS_PER_SIZE);

        assertThat(sizes(SHARDS.subList(1, 2)).get(0)).isGreaterThan(before.get(1));
        loop.pass(Duration.ofMinutes(10));
        assertThat(sizes(SHARDS).get(2)).isGreaterThan(before.get(2));
    }
}
