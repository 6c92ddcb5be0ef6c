package dev.decant.node.integrity;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.stream.IntStream;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.junit.jupiter.api.Test;

class DiskWatchdogTest {
    private final DiskWatchdog watchdog = new DiskWatchdog();

    @Test
    void aDiskThatIsAlwaysSlowIsLeftAlone() {
        for (int probe = 0; probe < 100; probe++) {
            watchdog.probe(() -> {
                tick(DiskWatchdog.PATIENCE_TICKS - 1);
                assertThat(watchdog.isStalled()).isFalse();
            });
        }
    }

    @Test
    void aDiskIsStalledForAsLongAsItsSyncStandsOrFails() {
        watchdog.probe(() -> {
            tick(DiskWatchdog.PATIENCE_TICKS);
            assertThat(watchdog.isStalled()).isTrue();
            tick(1_000);
            throw new IOException("Input/output error");
        });
        assertThat(watchdog.isStalled()).isTrue();

        watchdog.probe(() -> {});
        assertThat(watchdog.isStalled()).isFalse();
    }

    @Test
    void aNodeIsSilentOnlyWhileAQuorumCanTakeItsPlace() throws IOException {
        InetAddressAndPort one = InetAddressAndPort.getByName("127.0.0.2");
        InetAddressAndPort other = InetAddressAndPort.getByName("127.0.0.3");
        tick(DiskWatchdog.PATIENCE_TICKS);
        assertThat(watchdog.isSilent()).as("alone in its site").isFalse();

        watchdog.hear(one, /* isStalledToo= */ false);
        watchdog.hear(other, /* isStalledToo= */ false);
        assertThat(watchdog.isSilent()).isTrue();

        watchdog.hear(other, /* isStalledToo= */ true);
        assertThat(watchdog.isSilent()).isFalse();

        watchdog.hear(other, /* isStalledToo= */ false);
        watchdog.probe(() -> {});
        assertThat(watchdog.isSilent()).isFalse();
    }

    private void tick(int times) {
        IntStream.range(0, times).forEach(i -> watchdog.tick());
    }
}
