package dev.decant.node.internals;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.apache.cassandra.concurrent.LocalAwareExecutorPlus;
import org.apache.cassandra.concurrent.NamedThreadFactory;
import org.apache.cassandra.concurrent.TaskFactory;
import org.apache.cassandra.concurrent.ThreadPoolExecutorBase;
import org.apache.cassandra.utils.WithResources;
import org.apache.cassandra.utils.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Runs one of Cassandra's stages on threads that sleep until they are given a task, where Cassandra's own poll for one.
 * The thread that went idle last gets the next task, since its caches are warm.
 */
public final class StageExecutor extends ThreadPoolExecutorBase implements LocalAwareExecutorPlus {
    /** Cassandra's limits on the bytes in flight come first. Past this, whoever submits a task runs it. */
    static final int MAX_QUEUED = 1 << 16;

    /**
     * A client's request ends once two other replicas have its write, so those limits no longer count what this node has yet
     * to write itself. Past this, the coordinator does that in place, which holds the request and its bytes.
     */
    static final long MAX_OWN_BYTES = Runtime.getRuntime().maxMemory() / 32;

    private static final int IDLE_SECONDS = 60;
    private static final TaskFactory TASKS = TaskFactory.localAware();

    private final int concurrency;
    private final Predicate<Runnable> diverted;
    private final Queue<Runnable> queued = new ArrayDeque<>();
    private final AtomicLong ownBytes = new AtomicLong();
    private int running;

    /** @param diverted sees the task of each message from another node, and is true if it has taken that task over */
    StageExecutor(String name, int concurrency, Predicate<Runnable> diverted) {
        // The pool only lends threads. With a queue of its own it would start all that it may, and wake them in turn.
        super(1, IDLE_SECONDS, TimeUnit.SECONDS, new SynchronousQueue<>(), threads(name));
        setCorePoolSize(0);
        setMaximumPoolSize(Integer.MAX_VALUE);
        this.concurrency = concurrency;
        this.diverted = diverted;
    }

    /** The pool fails as it ends if they have no group. */
    private static NamedThreadFactory threads(String name) {
        return new NamedThreadFactory(name, /* contextClassLoader= */ null, new ThreadGroup(name));
    }

    private enum Admission {
        RUN,
        QUEUED,
        FULL
    }

    private synchronized Admission admit(Runnable task) {
        if (running < concurrency) {
            running++;
            return Admission.RUN;
        }
        return queued.size() < MAX_QUEUED && queued.add(task) ? Admission.QUEUED : Admission.FULL;
    }

    /** The task that inherits the place of one that has ended. */
    private synchronized @Nullable Runnable next() {
        Runnable next = queued.poll();
        if (next == null) {
            running--;
        }
        return next;
    }

    private <T extends Runnable> T add(T task) {
        switch (admit(task)) {
            case RUN -> startWorker(task);
            case FULL -> task.run();
            case QUEUED -> {}
        }
        return task;
    }

    /** Cassandra's tasks report their own failures, and throw nothing. */
    private void startWorker(Runnable first) {
        super.execute(() -> {
            for (Runnable task = first; task != null; task = next()) {
                task.run();
            }
        });
    }

    /** If it can be helped not in place, where a coordinator would sync its own replica before it had sent the write to any other. */
    @Override
    public void maybeExecuteImmediately(Runnable task) {
        executeOwn(task, Stages.bytesOfOwnWrite(task));
    }

    void executeOwn(Runnable task, long bytes) {
        Runnable counted = () -> {
            try {
                task.run();
            } finally {
                ownBytes.addAndGet(-bytes);
            }
        };
        if (ownBytes.getAndAdd(bytes) < MAX_OWN_BYTES) {
            execute(counted);
        } else {
            TASKS.toExecute(counted).run();
        }
    }

    @Override
    public void execute(Runnable task) {
        add(TASKS.toExecute(task));
    }

    @Override
    public void execute(WithResources resources, Runnable task) {
        if (!diverted.test(task)) {
            add(TASKS.toExecute(resources, task));
        }
    }

    @Override
    public Future<?> submit(Runnable task) {
        return add(TASKS.toSubmit(task));
    }

    @Override
    public <T> Future<T> submit(Runnable task, T result) {
        return add(TASKS.toSubmit(task, result));
    }

    @Override
    public <T> Future<T> submit(Callable<T> task) {
        return add(TASKS.toSubmit(task));
    }

    @Override
    public Future<?> submit(WithResources resources, Runnable task) {
        return add(TASKS.toSubmit(resources, task));
    }

    @Override
    public <T> Future<T> submit(WithResources resources, Runnable task, T result) {
        return add(TASKS.toSubmit(resources, task, result));
    }

    @Override
    public <T> Future<T> submit(WithResources resources, Callable<T> task) {
        return add(TASKS.toSubmit(resources, task));
    }

    @Override
    public boolean inExecutor() {
        throw new UnsupportedOperationException("as in the executor that this replaces");
    }

    @Override
    public synchronized int getActiveTaskCount() {
        return running;
    }

    @Override
    public synchronized int getPendingTaskCount() {
        return queued.size();
    }
}
