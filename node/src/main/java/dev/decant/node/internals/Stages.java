package dev.decant.node.internals;

import static org.jctools.util.UnsafeAccess.UNSAFE;

import java.lang.reflect.Field;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.apache.cassandra.concurrent.Stage;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.db.Mutation;
import org.apache.cassandra.net.InboundMessageHandler;
import org.apache.cassandra.net.Message;
import org.apache.cassandra.net.MessagingService;
import org.apache.cassandra.service.StorageProxy;
import org.apache.cassandra.transport.Dispatcher;
import org.apache.cassandra.utils.FBUtilities;

/** Puts a {@link StageExecutor} under each of the stages that requests pass through. */
public final class Stages {
    /** The task that handles a message of up to 64 KiB. A larger one is not parsed before its task runs. */
    private static final Class<?> SMALL_MESSAGE_TASK =
            FBUtilities.classForName(InboundMessageHandler.class.getName() + "$ProcessSmallMessage", "task");

    private static final Field MESSAGE = FBUtilities.getProtectedField(SMALL_MESSAGE_TASK, "message");

    /** The task by which a coordinator writes to its own replica. It holds the write, to describe itself by. */
    private static final Class<?> OWN_WRITE_TASK =
            FBUtilities.classForName(StorageProxy.class.getName() + "$4", "task");

    private static final Field OWN_WRITE = FBUtilities.getProtectedField(OWN_WRITE_TASK, "val$description");

    /** The objects around a write's rows, and its handler. */
    private static final int OWN_WRITE_OVERHEAD_BYTES = 1 << 10;

    private Stages() {}

    /**
     * Call it once Cassandra has read its configuration, and before it runs any task.
     *
     * @param divertsWrite gets each small write from another node on the event loop, with the task that handles it. If it
     *     is true, it must run that task, and the message counts against the sender's limit until then.
     */
    public static void replaceExecutors(BiPredicate<Message<?>, Runnable> divertsWrite) {
        replace(Stage.READ, DatabaseDescriptor.getConcurrentReaders(), task -> false);
        replace(Stage.MUTATION, DatabaseDescriptor.getConcurrentWriters(), ifSmallMessage(divertsWrite));
        replace(Stage.REQUEST_RESPONSE, FBUtilities.getAvailableProcessors(), task -> false);
        replaceCqlExecutor(new StageExecutor(
                "Native-Transport-Requests", DatabaseDescriptor.getNativeTransportMaxThreads(), task -> false));
    }

    private static void replace(Stage stage, int concurrency, Predicate<Runnable> diverted) {
        stage.unsafeSetExecutor(new StageExecutor(stage.jmxName, concurrency, diverted));
    }

    /** 0 for any other task. */
    static long bytesOfOwnWrite(Runnable task) {
        return OWN_WRITE_TASK.isInstance(task) && read(OWN_WRITE, task) instanceof Mutation write
                ? OWN_WRITE_OVERHEAD_BYTES + write.serializedSize(MessagingService.current_version)
                : 0;
    }

    private static Predicate<Runnable> ifSmallMessage(BiPredicate<Message<?>, Runnable> diverts) {
        return task -> SMALL_MESSAGE_TASK.isInstance(task) && diverts.test((Message<?>) read(MESSAGE, task), task);
    }

    /** The field is static and final, which reflection cannot write. No code that reads it has been compiled yet. */
    private static void replaceCqlExecutor(StageExecutor executor) {
        Field field = FBUtilities.getProtectedField(Dispatcher.class, "requestExecutor");
        // Reading it initializes the class, which would otherwise overwrite it later.
        read(field, Dispatcher.class);
        UNSAFE.putObjectVolatile(UNSAFE.staticFieldBase(field), UNSAFE.staticFieldOffset(field), executor);
    }

    static Object read(Field field, Object owner) {
        try {
            return field.get(owner);
        } catch (IllegalAccessException e) {
            throw new IllegalStateException(e);
        }
    }
}
