package dev.decant.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class HungReadsTest {
    private final HungReads reads = new HungReads();
    private final CompletableFuture<Boolean> over = new CompletableFuture<>();

    @Test
    void aReadThatTheKernelDoesNotEndHangsThoughOthersEnd() throws IOException, InterruptedException {
        Process silent = new ProcessBuilder("cat").start();
        Thread reader = begin(() -> readFrom(silent.getInputStream()));

        while (!reads.isAnyHung()) {
            reads.watch(() -> true);
            Thread.sleep(1);
        }
        silent.getOutputStream().close();
        reader.join();

        assertThat(reads.isAnyHung()).isFalse();
    }

    @Test
    void oneThatWorksOrWaitsForItsVisitorDoesNot() throws InterruptedException {
        begin(over::join);
        begin(() -> {
            while (!over.isDone()) {
                Thread.onSpinWait();
            }
            return true;
        });

        try {
            for (int look = 0; look < 4 * SyncWriter.LOOKS_AT_A_STALL; look++) {
                assertThat(reads.isAnyHung()).isFalse();
                Thread.sleep(2);
            }
        } finally {
            over.complete(true);
        }
    }

    private Thread begin(Supplier<?> read) {
        CompletableFuture<Boolean> begun = new CompletableFuture<>();
        Thread thread = new Thread(() -> reads.watch(() -> begun.complete(true) ? read.get() : false));
        thread.start();
        begun.join();
        return thread;
    }

    private static int readFrom(InputStream in) {
        try {
            return in.read();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
