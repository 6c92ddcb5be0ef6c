package dev.decant.os;

import com.sun.jna.Platform;
import java.lang.reflect.Field;
import java.nio.channels.SelectableChannel;
import sun.misc.Unsafe;

/** The numbers by which Linux knows the channels of one of the JDK's classes. */
final class Descriptors {
    private final Unsafe unsafe;
    private final Class<?> channelClass;
    private final long descriptorAt;

    Descriptors(String className) throws ReflectiveOperationException {
        if (!Platform.isLinux()) {
            throw new UnsupportedOperationException("this is not Linux");
        }
        Field theUnsafe = Unsafe.class.getDeclaredField("theUnsafe");
        theUnsafe.setAccessible(true);
        unsafe = (Unsafe) theUnsafe.get(null);
        channelClass = Class.forName(className);
        descriptorAt = unsafe.objectFieldOffset(channelClass.getDeclaredField("fdVal"));
    }

    int of(SelectableChannel channel) {
        return unsafe.getInt(channelClass.cast(channel), descriptorAt);
    }
}
