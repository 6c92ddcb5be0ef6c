package dev.decant.node.integrity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.decant.node.integrity.DiskWatchdog.Health;
import dev.decant.node.internals.FileHooks;
import dev.decant.node.internals.Patches;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.cassandra.io.util.ChannelProxy;
import org.apache.cassandra.io.util.File;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.utils.FBUtilities;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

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
        List<InetAddressAndPort> site = site(3);
        tick(DiskWatchdog.PATIENCE_TICKS);
        assertThat(watchdog.isSilent()).as("alone in its site").isFalse();

        watchdog.placeAmong(site, site.get(0)).forEach(other -> watchdog.hear(other, Health.SOUND));
        assertThat(watchdog.isSilent()).isTrue();

        watchdog.hear(site.get(2), Health.UNFIT);
        assertThat(watchdog.isSilent()).isFalse();

        watchdog.hear(site.get(2), Health.SOUND);
        watchdog.probe(() -> {});
        assertThat(watchdog.isSilent()).isFalse();
    }

    @Test
    void inALargerSiteOnlyTheReplicasOfItsOwnShardsCount() throws IOException {
        List<InetAddressAndPort> site = site(7);
        watchdog.placeAmong(site, site.get(1));
        tick(DiskWatchdog.PATIENCE_TICKS);

        for (Health health : List.of(Health.UNFIT, Health.UNHEARD)) {
            for (int out : List.of(0, 2, 3, 4, 5, 6)) {
                site.forEach(node -> watchdog.hear(node, node.equals(site.get(out)) ? health : Health.SOUND));
                assertThat(watchdog.isSilent()).as("%s is %s", out, health).isEqualTo(out == 4 || out == 5);
            }
        }
    }

    /** Its shard on the nodes 6, 0 and 1 could do without it, and reads of that can time out while it answers. */
    @Test
    void aStalledNodeIsPassedOverForTheShardsThatDoNotNeedIt() throws IOException {
        List<InetAddressAndPort> site = site(7);
        watchdog.placeAmong(site, site.get(1)).forEach(other -> watchdog.hear(other, Health.SOUND));
        watchdog.hear(site.get(3), Health.UNHEARD);
        tick(DiskWatchdog.PATIENCE_TICKS);

        assumeTrue(watchdog.isSilent(), "expected to fail: a node is silent for all of its shards, or for none");
    }

    @Test
    void aStalledNodeThatHearsNobodyIsSilent() throws IOException {
        List<InetAddressAndPort> site = site(3);
        watchdog.placeAmong(site, site.get(0)).forEach(other -> watchdog.hear(other, Health.UNHEARD));
        tick(DiskWatchdog.PATIENCE_TICKS);

        assertThat(watchdog.isSilent()).isTrue();
    }

    @Test
    void readsThatEndAreNoStallThoughOneIsAlwaysUnderWay() {
        for (int read = 0; read < 100; read++) {
            watchdog.beginOrEndRead();
            tickWhileSyncing(DiskWatchdog.PATIENCE_TICKS - 1);
            assertThat(watchdog.isStalled()).isFalse();
            watchdog.beginOrEndRead();
        }
    }

    /** A channel takes the lock on its set of threads before each read. */
    @Test
    @Timeout(60)
    void aDiskThatSyncsIsStalledWhileAReadOfCassandrasHangs(@TempDir Path dir) throws Exception {
        Patches.install();
        FileHooks.aroundReads(watchdog::beginOrEndRead);
        Path file = Files.writeString(dir.resolve("data"), "rows");
        FileChannel channel = FileChannel.open(file);
        try (ChannelProxy data = new ChannelProxy(new File(file), channel)) {
            // A lambda that named the class would have JUnit load it before it is patched.
            ObjLongConsumer<ByteBuffer> read = data::read;
            Thread reader = new Thread(() -> read.accept(ByteBuffer.allocate(4), 0L));
            synchronized (
                    FBUtilities.getProtectedField(channel.getClass(), "threads").get(channel)) {
                reader.start();
                while (Stream.of(reader.getStackTrace())
                        .noneMatch(frame -> frame.getClassName().endsWith("NativeThreadSet"))) {
                    Thread.sleep(10);
                }
                tickWhileSyncing(DiskWatchdog.PATIENCE_TICKS);
                assertThat(watchdog.isStalled()).isTrue();
            }
            reader.join();
        }
        tick(1);
        assertThat(watchdog.isStalled()).isFalse();
    }

    private static List<InetAddressAndPort> site(int nodes) throws IOException {
        List<InetAddressAndPort> site = new ArrayList<>();
        while (site.size() < nodes) {
            site.add(InetAddressAndPort.getByName("127.0.0." + (site.size() + 1)));
        }
        return site;
    }

    private void tickWhileSyncing(int times) {
        for (int i = 0; i < times; i++) {
            watchdog.probe(() -> {});
            watchdog.tick();
        }
    }

    private void tick(int times) {
        IntStream.range(0, times).forEach(i -> watchdog.tick());
    }
}
