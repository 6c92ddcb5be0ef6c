package dev.decant.os;

import com.sun.jna.Native;
import com.sun.jna.Platform;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.SelectableChannel;
import java.util.Optional;
import java.util.function.Consumer;
import sun.misc.Unsafe;

/** Asks the kernel whether a socket's peer has closed or reset it. Java learns that only after all that was sent before. */
public final class HangUp {
    /** {@code POLLRDHUP}. A reset is reported without being asked for. */
    private static final short PEER_HAS_CLOSED = 0x2000;

    private static final int POLLFD_BYTES = 8;

    private final Unsafe unsafe;
    private final Class<?> socketClass;
    private final long descriptorAt;

    private HangUp() throws ReflectiveOperationException {
        if (!Platform.isLinux()) {
            throw new UnsupportedOperationException("this is not Linux");
        }
        Native.register(HangUp.class, Platform.C_LIBRARY_NAME);
        Field theUnsafe = Unsafe.class.getDeclaredField("theUnsafe");
        theUnsafe.setAccessible(true);
        unsafe = (Unsafe) theUnsafe.get(null);
        socketClass = Class.forName("sun.nio.ch.SocketChannelImpl");
        descriptorAt = unsafe.objectFieldOffset(socketClass.getDeclaredField("fdVal"));
    }

    /** There is none if JNA has no folder to unpack and run its library in, or this JDK hides its descriptors. */
    public static Optional<HangUp> find(Consumer<Throwable> ifNone) {
        try {
            return Optional.of(new HangUp());
        } catch (ReflectiveOperationException | RuntimeException | Error e) {
            ifNone.accept(e);
            return Optional.empty();
        }
    }

    /** Does not wait. No other thread may close the socket meanwhile. */
    public boolean hasReached(SelectableChannel socket) {
        if (!socket.isOpen()) {
            return true;
        }
        ByteBuffer request = ByteBuffer.allocate(POLLFD_BYTES)
                .order(ByteOrder.nativeOrder())
                .putInt(unsafe.getInt(socketClass.cast(socket), descriptorAt))
                .putShort(PEER_HAS_CLOSED);
        return poll(request.array(), 1, 0) > 0;
    }

    private static native int poll(byte[] requests, long count, int millis);
}
