package dev.decant.os;

import com.sun.jna.Function;
import com.sun.jna.Memory;
import com.sun.jna.Native;
import com.sun.jna.Platform;
import java.nio.channels.SelectableChannel;
import java.util.function.Consumer;

/** Has the kernel begin no more connections on a listening socket. Those that it has begun can still be accepted. */
public final class SynFilter {
    private static final int SOL_SOCKET = 1;
    private static final int SO_ATTACH_FILTER = 26;
    private static final int INSTRUCTION_BYTES = 8;

    /** Classic BPF, on a TCP header: the operation, how far to jump if true and if false, and the operand. */
    private static final int[][] DROP_SYN = {
        {0x30, 0, 0, 13}, // load the flags
        {0x45, 0, 1, 0x02}, // is SYN set?
        {0x06, 0, 0, 0}, // keep nothing
        {0x06, 0, 0, -1} // keep all
    };

    private SynFilter() {}

    /** It fails where there is no {@link HangUp}, and where the kernel allows this process no filter. */
    public static void attach(SelectableChannel port, Consumer<Throwable> ifItFails) {
        try {
            attach(new Descriptors("sun.nio.ch.ServerSocketChannelImpl").of(port));
        } catch (ReflectiveOperationException | RuntimeException | Error e) {
            ifItFails.accept(e);
        }
    }

    private static void attach(int descriptor) {
        int programBytes = 2 * Native.POINTER_SIZE;
        try (Memory code = new Memory((long) DROP_SYN.length * INSTRUCTION_BYTES);
                Memory program = new Memory(programBytes)) {
            long at = 0;
            for (int[] instruction : DROP_SYN) {
                code.setShort(at, (short) instruction[0]);
                code.setByte(at + 2, (byte) instruction[1]);
                code.setByte(at + 3, (byte) instruction[2]);
                code.setInt(at + 4, instruction[3]);
                at += INSTRUCTION_BYTES;
            }
            program.setShort(0, (short) DROP_SYN.length);
            program.setPointer(Native.POINTER_SIZE, code);
            Object[] arguments = {descriptor, SOL_SOCKET, SO_ATTACH_FILTER, program, programBytes};
            if (Function.getFunction(Platform.C_LIBRARY_NAME, "setsockopt").invokeInt(arguments) != 0) {
                throw new UnsupportedOperationException("setsockopt failed with error " + Native.getLastError());
            }
        }
    }
}
