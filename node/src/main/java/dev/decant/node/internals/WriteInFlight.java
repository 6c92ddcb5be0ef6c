package dev.decant.node.internals;

import java.lang.ref.WeakReference;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.Optional;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.net.Message;
import org.apache.cassandra.net.MessagingService;
import org.apache.cassandra.net.RequestCallbacks;
import org.apache.cassandra.service.AbstractWriteResponseHandler;
import org.apache.cassandra.utils.FBUtilities;

/** A write that this node coordinates. Cassandra keeps its rows for a hint, until every replica has answered or timed out. */
public final class WriteInFlight {
    private static final Field HINT =
            FBUtilities.getProtectedField(AbstractWriteResponseHandler.class, "hintOnFailure");
    private static final Method CALLBACK = callbackLookUp();

    private final WeakReference<Object> handler;

    private WriteInFlight(Object handler) {
        this.handler = new WeakReference<>(handler);
    }

    /** Empty if this node only passes the write on. */
    public static Optional<WriteInFlight> of(Message<?> write, InetAddressAndPort to) {
        try {
            Object waiting = CALLBACK.invoke(MessagingService.instance().callbacks, write.id(), to);
            return waiting instanceof RequestCallbacks.CallbackInfo info
                            && info.callback instanceof AbstractWriteResponseHandler
                    ? Optional.of(new WriteInFlight(info.callback))
                    : Optional.empty();
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Lets go of the rows. Answers are still awaited and counted. */
    public void forgoHints() {
        Object unfinished = handler.get();
        try {
            if (unfinished != null) {
                HINT.set(unfinished, null);
            }
        } catch (IllegalAccessException e) {
            throw new IllegalStateException(e);
        }
    }

    private static Method callbackLookUp() {
        try {
            Method get = RequestCallbacks.class.getDeclaredMethod("get", long.class, InetAddressAndPort.class);
            get.setAccessible(true);
            return get;
        } catch (NoSuchMethodException e) {
            throw new IllegalStateException(e);
        }
    }
}
