package dev.decant.wire.leaks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.wire.process.BufferLeaks;
import io.netty.buffer.ByteBufAllocator;
import io.netty.util.ResourceLeakDetector;
import java.lang.ref.PhantomReference;
import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Has Netty track every buffer, and fails a class of tests after which one was never released. The server's tests compile it too. */
public final class NoLeaks implements BeforeAllCallback, AfterAllCallback {
    private final List<String> leaks = new CopyOnWriteArrayList<>();

    @Override
    public void beforeAll(ExtensionContext context) {
        BufferLeaks.track(ResourceLeakDetector.Level.PARANOID, leaks::add);
    }

    @Override
    public void afterAll(ExtensionContext context) throws InterruptedException {
        // The JVM hands over the references of one collection before it takes up those of the next.
        collectGarbage();
        collectGarbage();
        // Netty looks for leaks only when it makes a buffer.
        ByteBufAllocator.DEFAULT.buffer(1).release();
        List<String> found = List.copyOf(leaks);
        leaks.clear();
        assertThat(found).as("buffers that were never released").isEmpty();
    }

    private static void collectGarbage() throws InterruptedException {
        ReferenceQueue<Object> collected = new ReferenceQueue<>();
        Reference<Object> marker = new PhantomReference<>(new Object(), collected);
        try {
            do {
                System.gc();
            } while (collected.remove(100) == null);
        } finally {
            Reference.reachabilityFence(marker);
        }
    }
}
