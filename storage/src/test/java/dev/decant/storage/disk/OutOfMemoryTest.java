package dev.decant.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.FlushOptions;
import org.rocksdb.Options;
import org.rocksdb.RateLimiter;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

class OutOfMemoryTest {
    /** A slow flush stands for a compaction that the budget holds back. */
    static final class Node {
        private Node() {}

        public static void main(String[] args) throws RocksDBException, InterruptedException {
            RocksLibrary.load();
            RateLimiter slow = new RateLimiter(10_000);
            RocksDB disk = RocksDB.open(new Options().setCreateIfMissing(true).setRateLimiter(slow), args[0]);
            byte[] value = new byte[8 << 20];
            new Random(1).nextBytes(value);
            disk.put(new byte[1], value);
            disk.flush(new FlushOptions().setWaitForFlush(false));
            while (slow.getTotalRequests() == 0) {
                Thread.sleep(10);
            }
            disk.put(new byte[2], new byte[1 << 30]);
        }
    }

    @Test
    void endsTheProcessWhileRocksDbIsBusy(@TempDir Path folder) throws Exception {
        Process node = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx64m",
                        "-XX:+ExitOnOutOfMemoryError",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Node.class.getName(),
                        folder.resolve("disk").toString())
                .redirectErrorStream(true)
                .redirectOutput(folder.resolve("log").toFile())
                .start();
        try {
            assertThat(node.waitFor(40, TimeUnit.SECONDS)).as("has ended").isTrue();
            assertThat(folder.resolve("log")).content().contains("Terminating due to java.lang.OutOfMemoryError");
            assertThat(node.exitValue()).isEqualTo(3);
        } finally {
            node.destroyForcibly().waitFor();
        }
    }
}
