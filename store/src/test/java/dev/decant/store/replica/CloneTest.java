package dev.decant.store.replica;

import static dev.decant.store.replica.TestGroup.SHARD;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.row.Row;
import dev.decant.store.port.StoreLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The node has room for one file of 3 MB, and its emptied replica copies 12. */
class CloneTest {
    private record LittleRoom(long waitingPieceBytes, int gatheredBytes) implements StoreLimits {}

    private final TestGroup group = new TestGroup(1, 1, 3, new LittleRoom(3_000_000, 3_000_000));
    private final TestGroup.Node node = group.node(0);
    private final List<Row> rows = new ArrayList<>();

    CloneTest() {
        for (int i = 0; i < 12; i++) {
            List<Row> some = group.rows("k" + i + "-", 2, 500_000);
            group.loop.await(group.write("site0", some));
            rows.addAll(some);
        }
        group.loop.pass(ofSeconds(5));
        node.loseDisk();
        node.start();
    }

    @Test
    void itTakesNoMoreThanThatWhileItsDiskStandsStill() {
        group.loop.until(() -> node.replica.waitingFor().contains("copied 1 MB"), ofSeconds(30));
        node.disk.isStalled = true;
        group.loop.pass(ofSeconds(5));

        assertThat(node.replica.waitingFor()).containsPattern("copied [1-4] MB");
    }

    @Test
    void itGetsEveryRowAllTheSame() {
        group.loop.until(node::votes, ofSeconds(30));

        assertThat(rows).allMatch(it -> node.has(SHARD, it));
        assertThat(node.disk.setAside).isZero();
    }

    @Test
    void itGoesOnAfterALossOfPower() {
        long before = bytesReadByNeighbours();
        stopAfter(8);
        long read = bytesReadByNeighbours();

        restartAfter(ofSeconds(20));

        assertThat(node.disk.setAside).isZero();
        assertThat(bytesReadByNeighbours() - read).isLessThan(read - before);
    }

    @Test
    void itTakesWhatWasWrittenMeanwhile() {
        stopAfter(8);
        List<Row> later = group.rows("a", 3, 10);
        group.loop.await(group.write("site0", later));
        rows.addAll(later);

        restartAfter(ofSeconds(1));

        assertThat(node.disk.setAside).isZero();
    }

    @Test
    void itBeginsAgainIfItsSourceHasRestarted() {
        stopAfter(8);
        for (int i = 1; i <= 2; i++) {
            group.node(i).kill();
            group.node(i).start();
        }

        restartAfter(ofSeconds(1));

        assertThat(node.disk.setAside).isOne();
    }

    @Test
    void itBeginsAgainIfItWasAwayForLong() {
        stopAfter(8);

        restartAfter(Duration.ofMinutes(2));

        assertThat(node.disk.setAside).isOne();
    }

    @Test
    void aHalfCloneThatIsPutBackAfterItsEndSkipsNothing() {
        stopAfter(8);
        var half = node.disk.copy();
        restartAfter(ofSeconds(1));
        node.losePower();
        node.disk.columns = half;

        restartAfter(ofSeconds(1));

        assertThat(node.disk.setAside).isOne();
    }

    private void stopAfter(int megabytes) {
        group.loop.until(() -> node.replica.waitingFor().contains("copied " + megabytes + " MB"), ofSeconds(30));
        node.losePower();
    }

    private void restartAfter(Duration away) {
        group.loop.pass(away);
        node.start();
        group.loop.until(node::votes, ofSeconds(30));
        assertThat(rows).allMatch(it -> node.has(SHARD, it));
    }

    private long bytesReadByNeighbours() {
        return group.node(1).disk.rowBytesRead + group.node(2).disk.rowBytesRead;
    }
}
