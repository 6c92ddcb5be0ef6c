package dev.decant.client;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.ByteBuffer;
import java.util.concurrent.Flow.Subscriber;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The empty body of a GET that must not be sent twice. The JDK's client repeats a GET whose connection closes without an
 * answer, and only a property of the whole JVM turns that off. But it asks for the length each time that it writes the head.
 */
final class SentOnce implements BodyPublisher {
    /** Only its calls count, so a JDK that works otherwise at worst repeats a read, and never fails a first try. */
    private static final String WRITER_OF_HEADS = "jdk.internal.net.http.Http1Request";

    private final AtomicBoolean isSent = new AtomicBoolean();

    @Override
    public long contentLength() {
        boolean isForAHead = StackWalker.getInstance()
                .walk(frames -> frames.skip(1)
                        .limit(1)
                        .anyMatch(caller -> caller.getClassName().equals(WRITER_OF_HEADS)));
        if (isForAHead && isSent.getAndSet(true)) {
            String why = "the connection closed without an answer";
            throw new UncheckedIOException(why, new IOException(why));
        }
        return 0;
    }

    @Override
    public void subscribe(Subscriber<? super ByteBuffer> subscriber) {
        BodyPublishers.noBody().subscribe(subscriber);
    }
}
