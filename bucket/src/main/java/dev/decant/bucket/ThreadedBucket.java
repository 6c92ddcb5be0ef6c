package dev.decant.bucket;

import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.store.port.Bucket;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Makes an {@link ObjectStore}'s calls on threads of their own, so that a bucket which hangs holds up nothing else. */
final class ThreadedBucket implements Bucket {
    private static final int THREADS = 16;
    private static final Pattern PATH = Pattern.compile("([a-z0-9][a-z0-9_.:-]*+/?)*+");

    private interface Work<T> {
        T on(ObjectStore store) throws IOException;
    }

    private final String name;
    private final Supplier<ObjectStore> opener;
    private final Duration timeout;
    private final Executor loop;
    private final ThreadPoolExecutor threads;
    private final Fetches fetches;
    private @Nullable ObjectStore opened;

    /** @param opener is called at the first use, as the SDK takes a second of CPU to load */
    ThreadedBucket(String name, Supplier<ObjectStore> opener, Duration timeout, Executor loop) {
        this.name = name;
        this.opener = opener;
        this.timeout = timeout;
        this.loop = loop;
        this.threads = pool("bucket", THREADS);
        this.fetches = new Fetches(timeout, this::refusal);
    }

    static ThreadPoolExecutor pool(String name, int threads) {
        ThreadPoolExecutor pool = new ThreadPoolExecutor(
                threads,
                threads,
                1,
                TimeUnit.MINUTES,
                new LinkedBlockingQueue<>(),
                new DefaultThreadFactory(name, true));
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }

    @Override
    public Supplier<Optional<byte[]>> fetch(String object, long offset, int length) {
        return fetches.begin(length, () -> {
            if (!PATH.matcher(object).matches()) {
                throw new IOException("it can have no object " + object);
            }
            return store().fetch(object, offset, length);
        });
    }

    @Override
    public CompletableFuture<Void> put(String object, byte[] bytes) {
        return call(object, store -> {
                    store.put(object, bytes);
                    return object;
                })
                .thenAccept(put -> {});
    }

    @Override
    public CompletableFuture<Optional<byte[]>> get(String object, long offset, int length) {
        return call(object, store -> store.get(object, offset, length));
    }

    @Override
    public CompletableFuture<List<Entry>> list(String folder) {
        return call(
                folder,
                store -> store.list(folder).stream()
                        .filter(it -> PATH.matcher(it.name()).matches())
                        .sorted(Comparator.comparing(Entry::name))
                        .toList());
    }

    @Override
    public CompletableFuture<Void> delete(String object) {
        return call(object, store -> {
                    store.delete(object);
                    return object;
                })
                .thenAccept(deleted -> {});
    }

    @Override
    public CompletableFuture<Boolean> hasOldVersions(String folder) {
        return call(folder, store -> store.hasOldVersions(folder));
    }

    @Override
    public CompletableFuture<Void> deleteOldVersions(String folder) {
        return call(folder, store -> {
                    store.deleteOldVersions(folder);
                    return folder;
                })
                .thenAccept(deleted -> {});
    }

    private synchronized ObjectStore store() {
        if (opened == null) {
            opened = opener.get();
        }
        return opened;
    }

    /** Names also come from manifests, which anybody with the keys can write. None may lead out of a bucket's folder. */
    private <T> CompletableFuture<T> call(String path, Work<T> work) {
        if (!PATH.matcher(path).matches()) {
            return CompletableFuture.failedFuture(new Unavailable("bucket " + name + " can have no object " + path));
        }
        CompletableFuture<T> outcome = new CompletableFuture<>();
        Runnable task = () -> {
            try {
                outcome.complete(work.on(store()));
            } catch (IOException | RuntimeException | LinkageError e) {
                outcome.completeExceptionally(e);
            }
        };
        threads.execute(task);
        CompletableFuture<T> answer = new CompletableFuture<>();
        Async.whenEnded(outcome.orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS), (result, failure) -> {
            // Behind threads that hang, the calls that have been given up would else pile up with their bytes.
            threads.remove(task);
            loop.execute(() -> {
                if (failure == null) {
                    answer.complete(result);
                } else {
                    answer.completeExceptionally(refusal(failure));
                }
            });
        });
        return answer;
    }

    private Unavailable refusal(Throwable failure) {
        return new Unavailable("bucket " + name + ": " + describe(failure));
    }

    private String describe(Throwable failure) {
        if (failure instanceof TimeoutException) {
            return "no answer within " + timeout.toSeconds() + " s";
        }
        return failure.getClass() == IOException.class ? String.valueOf(failure.getMessage()) : failure.toString();
    }
}
