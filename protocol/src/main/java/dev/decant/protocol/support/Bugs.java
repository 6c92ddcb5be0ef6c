package dev.decant.protocol.support;

import static java.util.Objects.requireNonNullElse;

import dev.decant.protocol.port.Event;
import dev.decant.protocol.port.EventListener;
import dev.decant.protocol.port.ExpectedFailure;
import dev.decant.protocol.row.CorruptRow;
import java.io.PrintWriter;
import java.io.StringWriter;

/**
 * The one policy on failures. Machines fail and rows rot. Anything else is our own mistake, and so is whatever a task throws, since
 * nobody is left to handle that. Each is an {@link Event#INVARIANT_BROKEN} with its stack, which is logged and counted, and fails
 * the simulator and the fault tests.
 */
public final class Bugs {
    private static final ThreadLocal<EventListener> OF_THREAD = new ThreadLocal<>();
    private static volatile EventListener ofProcess = (event, subject, detail) -> System.err.println(detail);

    private Bugs() {}

    public static void reportTo(EventListener events) {
        ofProcess = events;
    }

    /** For simulations, of which one process runs many. */
    public static void reportThoseOfThisThreadTo(EventListener events) {
        OF_THREAD.set(events);
    }

    public static void report(Throwable bug) {
        record(listener(), "", bug);
    }

    public static void reportIfBug(Throwable failure) {
        reportIfBug(listener(), "", failure);
    }

    static void reportIfBug(EventListener events, String subject, Throwable failure) {
        Throwable cause = Async.cause(failure);
        if (!(cause instanceof ExpectedFailure || cause instanceof CorruptRow)) {
            record(events, subject, cause);
        }
    }

    /** The same task, but it reports what it throws. An executor would keep that to itself, and never repeat the task. */
    public static Runnable guarded(Runnable task) {
        return () -> {
            try {
                task.run();
            } catch (RuntimeException | Error bug) {
                report(bug);
            }
        };
    }

    private static EventListener listener() {
        return requireNonNullElse(OF_THREAD.get(), ofProcess);
    }

    private static void record(EventListener events, String subject, Throwable bug) {
        StringWriter stack = new StringWriter();
        bug.printStackTrace(new PrintWriter(stack));
        events.record(Event.INVARIANT_BROKEN, subject, stack.toString().strip());
    }
}
