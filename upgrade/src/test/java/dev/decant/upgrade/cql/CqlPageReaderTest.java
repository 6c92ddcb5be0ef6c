package dev.decant.upgrade.cql;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.DriverTimeoutException;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.RowPage;
import dev.decant.protocol.row.Storage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CqlPageReaderTest {
    private static final Storage STORAGE = new Storage("0123456789abcdef0123456789abcdef", "hot", 256);

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 20})
    void aScanGetsThroughARingThatReadsOnlySoManyShardsInTime(int shardsInTime) {
        List<Integer> read = new ArrayList<>();
        CqlPageReader.Select slowRing = (storage, range, perShard, level) -> {
            int shards = storage.shardOf(range.to() - 1) - storage.shardOf(range.from()) + 1;
            if (shards > shardsInTime) {
                return CompletableFuture.failedFuture(new Unavailable("slow", new DriverTimeoutException("slow")));
            }
            read.add(shards);
            return CompletableFuture.completedFuture(new ArrayList<Row>());
        };
        var reader = new CqlPageReader(slowRing, new RequestHedgerTest.ManualLoop());

        HashRange rest = HashRange.ALL;
        for (int tries = 0; tries < 1000 && !rest.isEmpty(); tries++) {
            CompletableFuture<RowPage> page = reader.page(STORAGE, rest, 1000, ConsistencyLevel.LOCAL_QUORUM);
            if (!page.isCompletedExceptionally()) {
                rest = rest.startingAt(page.join().end());
            }
        }

        assertThat(rest.isEmpty()).isTrue();
        assertThat(read.stream().mapToInt(shards -> shards).sum()).isEqualTo(STORAGE.shards());
    }
}
