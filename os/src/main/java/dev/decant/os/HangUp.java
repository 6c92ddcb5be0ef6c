package dev.decant.os;

import com.sun.jna.Native;
import com.sun.jna.Platform;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.SelectableChannel;
import java.util.Optional;
import java.util.function.Consumer;

/** Asks the kernel whether a socket's peer has closed or reset it. Java learns that only after all that was sent before. */
public final class HangUp {
    /** {@code POLLRDHUP}. A reset is reported without being asked for. */
    private static final short PEER_HAS_CLOSED = 0x2000;

    private static final int POLLFD_BYTES = 8;

    private final Descriptors descriptors;

    private HangUp() throws ReflectiveOperationException {
        descriptors = new Descriptors("sun.nio.ch.SocketChannelImpl");
        Native.register(HangUp.class, Platform.C_LIBRARY_NAME);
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
                .putInt(descriptors.of(socket))
                .putShort(PEER_HAS_CLOSED);
        return poll(request.array(), 1, 0) > 0;
    }

    private static native int poll(byte[] requests, long count, int millis);
}
