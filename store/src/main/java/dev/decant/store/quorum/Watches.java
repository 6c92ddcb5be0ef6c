package dev.decant.store.quorum;

import dev.decant.protocol.port.ProtocolLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** Notices the polls that take too long. All wait equally long, so one timer serves them, and hardly any costs a wake-up of its own. */
final class Watches {
    /** It stays in line for up to the whole patience, and so must not keep the rows of a poll that has ended. */
    static final class Watch {
        private final long due;
        private final @Nullable Watch earlier;
        private @Nullable Runnable ifLate;

        private Watch(long due, @Nullable Watch earlier, Runnable ifLate) {
            this.due = due;
            this.earlier = earlier;
            this.ifLate = ifLate;
        }

        /** With all earlier ones of its poll. */
        void end() {
            for (Watch it = this; it != null; it = it.earlier) {
                it.ifLate = null;
            }
        }
    }

    private final ProtocolLoop loop;
    private final long patienceNanos;
    private final Deque<Watch> watches = new ArrayDeque<>();
    private boolean hasTimer;

    Watches(ProtocolLoop loop, Duration patience) {
        this.loop = loop;
        this.patienceNanos = patience.toNanos();
    }

    void watch(Poll<?> poll, Runnable ifLate) {
        Watch watch = new Watch(loop.nanos() + patienceNanos, poll.lastWatch, ifLate);
        poll.lastWatch = watch;
        if (poll.quorum.isDone()) {
            watch.end();
        }
        watches.add(watch);
        if (!hasTimer) {
            hasTimer = true;
            loop.after(Duration.ofNanos(patienceNanos), this::look);
        }
    }

    private void look() {
        for (Watch first = watches.peek(); first != null; first = watches.peek()) {
            long left = first.due - loop.nanos();
            if (first.ifLate != null && left > 0) {
                loop.after(Duration.ofNanos(left), this::look);
                return;
            }
            watches.remove();
            if (first.ifLate != null) {
                first.ifLate.run();
            }
        }
        hasTimer = false;
    }
}
