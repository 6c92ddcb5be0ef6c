package dev.decant.sim.machine;

import dev.decant.protocol.port.ProtocolLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** One run of one process, from its start to its crash. It is the process's {@link ProtocolLoop}, and takes its faults. */
public final class Machine implements ProtocolLoop {
    /** How the process and its site's storage nodes hear each other. */
    public enum Link {
        UP,
        /** Nothing that it sends arrives. */
        MUTE,
        /** Its calls take effect, but no answer arrives. */
        DEAF
    }

    private static final long WAKING_NANOS = 2_000_000;

    private final String name;
    private final int site;
    private final EventQueue timeline;
    private final SeededRandom random;
    private final Trace trace;
    private final Clocks clocks;
    private final SeededRandom ownRandom;
    private List<Runnable> heldTasks = new ArrayList<>();
    private List<Runnable> heldArrivals = new ArrayList<>();
    private Runnable afterEachTask = () -> {};
    private Link link = Link.UP;
    private boolean crashed;
    private boolean paused;
    private long pauses;
    private long suspendedAt = -1;
    private boolean isFrozen;
    private long thawedAt = Long.MIN_VALUE;

    public Machine(String name, int site, EventQueue timeline, SeededRandom random, Trace trace) {
        this.name = name;
        this.site = site;
        this.timeline = timeline;
        this.random = random;
        this.trace = trace;
        clocks = new Clocks(timeline, random.nextLong() >> 2);
        ownRandom = new SeededRandom(random.nextLong());
    }

    public int site() {
        return site;
    }

    public Clocks clocks() {
        return clocks;
    }

    public Link link() {
        return link;
    }

    public boolean isCrashed() {
        return crashed;
    }

    public boolean isRunning() {
        return !crashed && !paused;
    }

    public void afterEachTask(Runnable check) {
        afterEachTask = check;
    }

    @Override
    public long nanos() {
        return clocks.nanos();
    }

    @Override
    public long wallMicros() {
        return timeline.shown(clocks.wallMicros());
    }

    @Override
    public RandomGenerator random() {
        return ownRandom;
    }

    @Override
    public void after(Duration delay, Runnable task) {
        fireAt(nanos() + delay.toNanos(), task);
    }

    private void fireAt(long due, Runnable task) {
        timeline.after(
                clocks.trueNanos(due - nanos()),
                () -> accept(() -> {
                    if (nanos() < due) {
                        fireAt(due, task); // the clock slept or slowed meanwhile
                    } else {
                        task.run();
                    }
                }));
    }

    @Override
    public void execute(Runnable task) {
        if (paused) {
            heldTasks.add(task);
        } else {
            timeline.after(0, () -> run(task, heldTasks));
        }
    }

    /** Something from outside, such as an answer, arrives now. It runs at once, or when the process wakes. */
    public void accept(Runnable task) {
        run(task, heldArrivals);
    }

    private void run(Runnable task, List<Runnable> held) {
        if (crashed) {
            return;
        }
        if (paused) {
            held.add(task);
            return;
        }
        task.run();
        afterEachTask.run();
    }

    public void pause(long nanos) {
        if (isRunning()) {
            trace.note(this, () -> "PAUSES for " + Trace.range(nanos));
            paused = true;
            long thisPause = ++pauses;
            timeline.after(nanos, () -> {
                if (pauses == thisPause) {
                    wake();
                }
            });
        }
    }

    /** A pause that the monotonic clock does not notice. */
    public void suspend(long nanos) {
        if (isRunning()) {
            pause(nanos);
            suspendedAt = timeline.now();
            trace.note(this, () -> "is SUSPENDED");
        }
    }

    /** A suspension in which the wall clock stands still too, as a paused virtual machine's may. */
    public void freeze(long nanos) {
        isFrozen |= isRunning();
        suspend(nanos);
    }

    public boolean hasThawedWithin(Duration time) {
        return thawedAt > timeline.now() - time.toNanos();
    }

    public void wake() {
        if (!paused || crashed) {
            return;
        }
        trace.note(this, () -> "wakes");
        paused = false;
        if (suspendedAt >= 0) {
            clocks.sleptFor(timeline.now() - suspendedAt);
            clocks.stepWall(isFrozen ? suspendedAt - timeline.now() : 0);
            thawedAt = isFrozen ? timeline.now() : thawedAt;
            isFrozen = false;
            suspendedAt = -1;
        }
        List<Runnable> tasks = heldTasks;
        List<Runnable> arrivals = heldArrivals;
        heldTasks = new ArrayList<>();
        heldArrivals = new ArrayList<>();
        tasks.forEach(this::execute);
        // Timers and sockets that became ready during a pause are served in no particular order.
        arrivals.forEach(task -> timeline.after(random.nextLong(WAKING_NANOS), () -> accept(task)));
    }

    public void crash() {
        trace.note(this, () -> "CRASHES");
        crashed = true;
    }

    public void setLink(Link newLink) {
        if (link != newLink) {
            trace.note(this, () -> "has its link to the store " + newLink);
            link = newLink;
        }
    }

    @Override
    public String toString() {
        return name;
    }
}
