package dev.decant.store.quorum;

import dev.decant.protocol.port.ProtocolLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;

/** Notices the polls that take too long. All wait equally long, so one timer serves them, and hardly any costs a wake-up of its own. */
final class Watches {
    private record Watch(long due, CompletableFuture<?> poll, Runnable ifLate) {}

    private final ProtocolLoop loop;
    private final long patienceNanos;
    private final Deque<Watch> watches = new ArrayDeque<>();
    private boolean hasTimer;

    Watches(ProtocolLoop loop, Duration patience) {
        this.loop = loop;
        this.patienceNanos = patience.toNanos();
    }

    void watch(CompletableFuture<?> poll, Runnable ifLate) {
        watches.add(new Watch(loop.nanos() + patienceNanos, poll, ifLate));
        if (!hasTimer) {
            hasTimer = true;
            loop.after(Duration.ofNanos(patienceNanos), this::look);
        }
    }

    private void look() {
        for (Watch first = watches.peek(); first != null; first = watches.peek()) {
            long left = first.due - loop.nanos();
            if (!first.poll.isDone() && left > 0) {
                loop.after(Duration.ofNanos(left), this::look);
                return;
            }
            watches.remove();
            if (!first.poll.isDone()) {
                first.ifLate.run();
            }
        }
        hasTimer = false;
    }
}
