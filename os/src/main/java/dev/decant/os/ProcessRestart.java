package dev.decant.os;

import com.sun.jna.Function;
import com.sun.jna.NativeLibrary;
import com.sun.jna.Platform;
import com.sun.jna.Pointer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import sun.misc.Signal;

/**
 * Ends this JVM as {@code kill -9} would, and starts its command line again in the same process, so that it needs no
 * supervisor. Before Linux 5.9, and on other systems, the process just ends. So it does if it has been told to stop,
 * which the next run would not know.
 */
public final class ProcessRestart {
    private static final int EXIT_CODE = 100;
    /** The number of {@code close_range}, which the C library may not name. It is the same on every architecture. */
    private static final long CLOSE_RANGE = 436;

    private static final long FIRST_AFTER_STDERR = 3;
    private static final long LAST_DESCRIPTOR = 0xFFFFFFFFL;
    /** Closes them for the calling thread alone, so that no other can open one that the next run would inherit. */
    private static final long UNSHARE = 2;

    private static final List<String> STOP_SIGNALS = List.of("TERM", "INT", "HUP");
    /** {@code SIG_IGN}, as under {@code nohup}. */
    private static final Pointer IGNORED = Pointer.createConstant(1);

    private final CompletableFuture<Void> asked = new CompletableFuture<>();

    private final String firstRunOnly;

    /**
     * Call it on an ordinary thread: the next run inherits its priority.
     *
     * @param firstRunOnly an argument that the next run must not be given
     */
    public ProcessRestart(String firstRunOnly) {
        this.firstRunOnly = firstRunOnly;
        Thread thread = new Thread(this::await, "restart");
        thread.setDaemon(true);
        thread.start();
    }

    /** Does not return. */
    public void now() {
        asked.complete(null);
        new CompletableFuture<Void>().join();
    }

    private void await() {
        asked.join();
        try {
            if (Platform.isLinux()) {
                execute();
            }
        } catch (IOException e) {
            System.err.println("cannot start again: " + e);
        } finally {
            Runtime.getRuntime().halt(EXIT_CODE);
        }
    }

    private void execute() throws IOException {
        String program = Files.readSymbolicLink(Path.of("/proc/self/exe")).toString();
        String[] arguments = Stream.of(
                        Files.readString(Path.of("/proc/self/cmdline")).split("\0", 0))
                .filter(argument -> !argument.equals(firstRunOnly))
                .toArray(String[]::new);
        Function syscall = NativeLibrary.getProcess().getFunction("syscall");
        Function execv = NativeLibrary.getProcess().getFunction("execv");
        if (wasToldToStop()) {
            System.err.println("not starting again, as this process was told to stop");
            return;
        }
        // Once without effect, since no class can be loaded on this thread after its files are closed.
        execv.invokeInt(new Object[] {"", arguments});
        if (syscall.invokeInt(new Object[] {CLOSE_RANGE, FIRST_AFTER_STDERR, LAST_DESCRIPTOR, UNSHARE}) == 0) {
            execv.invokeInt(new Object[] {program, arguments});
        }
    }

    /** From here on the kernel ends the process at such a signal. In the other order, one could come in between. */
    private static boolean wasToldToStop() {
        Function setHandler = NativeLibrary.getProcess().getFunction("signal");
        for (String name : STOP_SIGNALS) {
            int number = new Signal(name).getNumber();
            if (IGNORED.equals(setHandler.invokePointer(new Object[] {number, Pointer.NULL}))) {
                setHandler.invokePointer(new Object[] {number, IGNORED});
            }
        }
        // The JVM starts a thread for each signal that it has caught, lowest number first, and one that stops it never
        // ends.
        CompletableFuture<Void> earlierOnesHaveThreads = new CompletableFuture<>();
        Signal last = new Signal("WINCH");
        Signal.handle(last, signal -> earlierOnesHaveThreads.complete(null));
        Signal.raise(last);
        earlierOnesHaveThreads.orTimeout(1, TimeUnit.MINUTES).join();
        return Thread.getAllStackTraces().keySet().stream()
                .anyMatch(thread ->
                        STOP_SIGNALS.stream().anyMatch(name -> thread.getName().equals("SIG" + name + " handler")));
    }
}
