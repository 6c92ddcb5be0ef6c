package dev.decant.protocol.support;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.ProtocolLimits;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.KeyPage;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Version;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class AdaptivePageSizeTest {
    private static final Row ROW = Row.deletion(Key.of("k"), new Version(1, 1));

    private final AdaptivePageSize size = new AdaptivePageSize(new ProtocolLimits() {}, (event, subject, detail) -> {});
    private int failures;

    @Test
    void aSizeThatFailedIsSeldomTriedAgainButComesBackWhenItFits() {
        for (int page = 0; page < 100; page++) {
            read(1);
        }
        assertThat(failures).isLessThan(20);

        for (int page = 0; page < 30; page++) {
            read(Integer.MAX_VALUE);
        }
        assertThat(read(Integer.MAX_VALUE)).isEqualTo(1024);
    }

    private int read(int mostThatFit) {
        return size.read(rows -> {
                    if (rows > mostThatFit) {
                        failures++;
                        return CompletableFuture.failedFuture(new Unavailable("too large"));
                    }
                    return CompletableFuture.completedFuture(new KeyPage(Collections.nCopies(rows, ROW), Key.first(1)));
                })
                .join()
                .rows()
                .size();
    }
}
