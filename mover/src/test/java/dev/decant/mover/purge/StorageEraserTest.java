package dev.decant.mover.purge;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.mover.config.Limits;
import dev.decant.protocol.port.BulkTransfer;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.port.RowStore;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.RowPage;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.row.Version;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** One huge shard lies in a file with a row of another table from next year. */
@SuppressWarnings("AssignmentExpression") // in the one expression of a fake
class StorageEraserTest {
    private static final long NEXT_YEAR = Duration.ofDays(365).toSeconds() * 1_000_000;
    private static final Duration TO_READ_THE_SHARD = Duration.ofMinutes(4);
    private static final Duration TIMEOUT = Duration.ofSeconds(4);

    private Row last = row(1);
    private long newestInFile = NEXT_YEAR;
    private long tombstone;
    private long nanos;
    private int reads;
    private int timeouts;

    @Test
    void nodesThatKnowTheirFilesSpareThePurgeAllReading() {
        erase(true);

        assertThat(Duration.ofNanos(nanos)).isLessThan(Duration.ofSeconds(1));
    }

    @Test
    void onOtherRingsItIsReadBackInPiecesAndNoneTimesOut() {
        erase(false);

        assertThat(Duration.ofNanos(nanos)).isLessThan(TO_READ_THE_SHARD.multipliedBy(2));
        assertThat(tombstone).isLessThan(NEXT_YEAR);
    }

    @Test
    void itsOwnRowFromNextYearIsFoundAtTheVeryEnd() {
        last = row(NEXT_YEAR);

        erase(false);
    }

    @Test
    void withNoSuchRowAFewReadsDo() {
        newestInFile = 1;

        erase(false);

        assertThat(reads).isLessThan(10);
    }

    private void erase(boolean withBulk) {
        Ports ports = new Ports(
                fake(ProtocolLoop.class, withBulk),
                null,
                fake(RowStore.class, withBulk),
                fake(BulkTransfer.class, withBulk),
                null,
                null,
                (event, subject, detail) -> {});

        assertThat(new StorageEraser(ports, new Limits() {}).erase(new Storage("00", "hot", 1), true))
                .isCompleted();
        assertThat(timeouts).isZero();
        assertThat(tombstone).isGreaterThanOrEqualTo(last.micros());
    }

    private <T> T fake(Class<T> port, boolean withBulk) {
        return port.cast(Proxy.newProxyInstance(
                port.getClassLoader(), new Class<?>[] {port}, (proxy, method, arguments) -> switch (method.getName()) {
                    case "nanos" -> nanos;
                    case "wallMicros" -> nanos / 1000;
                    case "serves" -> withBulk;
                    case "footprint" -> completedFuture(new BulkTransfer.Footprint(24L << 30, newestInFile));
                    case "purge" ->
                        completedFuture(tombstone = Math.max(tombstone, (long) arguments[1]))
                                .thenRun(() -> {});
                    case "scan" -> scan((HashRange) arguments[1]);
                    default -> completedFuture(null);
                }));
    }

    private CompletableFuture<RowPage> scan(HashRange range) {
        long wading = newestInFile < tombstone ? 0 : (long) (TO_READ_THE_SHARD.toNanos() * range.fraction());
        reads++;
        nanos += Duration.ofMillis(5).toNanos() + wading;
        if (wading > TIMEOUT.toNanos()) {
            timeouts++;
            return CompletableFuture.failedFuture(new Unavailable("timed out"));
        }
        List<Row> showing = Stream.of(last)
                .filter(row ->
                        row.micros() > tombstone && range.contains(row.key().hash()))
                .toList();
        return completedFuture(new RowPage(showing, range.to()));
    }

    private static Row row(long micros) {
        return Row.deletion(new Key(HashRange.ALL.to() - 1, "last"), new Version(micros, 0));
    }
}
