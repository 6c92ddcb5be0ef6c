package dev.decant.storage;

import dev.decant.protocol.support.Async;
import dev.decant.storage.disk.RocksLibrary;
import dev.decant.store.port.DiskFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Clock;
import java.util.concurrent.CompletableFuture;
import org.slf4j.LoggerFactory;

/** A storage node's entry point: {@code StorageMain --config FILE}. */
public final class StorageMain {
    private StorageMain() {}

    public static void main(String[] args) {
        System.exit(run(args, Clock.systemUTC()));
    }

    /** Returns the exit code once a signal has stopped the node, or at once if it cannot run as configured. */
    public static int run(String[] args, Clock wall) {
        if (args.length != 2 || !args[0].equals("--config")) {
            System.err.println("usage: StorageMain --config FILE");
            return 2;
        }
        // A start is mostly the loading of classes, so some load on another core. A failure is met again, and reported
        // then.
        CompletableFuture<?> logging = CompletableFuture.runAsync(LoggerFactory::getILoggerFactory);
        Async.detach(Async.ended(logging.thenRunAsync(RocksLibrary::load)));
        try {
            StorageConfig config = StorageConfig.read(Path.of(args[1]));
            logging.join();
            StorageProcess.run(config, wall);
            return 0;
        } catch (IOException | InterruptedException | RuntimeException e) {
            Throwable cause = Async.cause(e);
            boolean isInWords = cause instanceof IllegalArgumentException
                    || cause instanceof DiskFailure
                    || cause.getClass() == IOException.class;
            System.err.println("the node cannot start: " + (isInWords ? cause.getMessage() : cause));
            return 1;
        }
    }
}
