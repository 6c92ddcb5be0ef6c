package dev.decant.wire;

import dev.decant.protocol.port.Unavailable;
import dev.decant.wire.process.NettyLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Keeps a working connection for one lane to one node.
 *
 * <p>Silence alone never ends a connection, as it may be a long lag, in which patient calls must succeed. But after a cut, TCP
 * may wait for minutes before it tries again. So beside a silent connection a <em>probe</em> is opened anew every few seconds.
 * Once a probe is answered and the older connection still is not, the probe takes its place. Every second probe is kept twice
 * as long as the first, every fourth four times, and so on: few are then open, and one outlasts any lag.
 */
final class NodeLink {
    private static final Duration LOOK_EVERY = Duration.ofMillis(500);
    /** Twice the longest time between a listener's pulses. */
    private static final long SILENT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final long PROBE_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** For over an hour. A connection, a handshake and a hello take a round trip each. */
    private static final int LONGEST_PROBE = 2048;

    /** A node that wakes from a pause answers both connections, in any order. */
    private static final long GRACE_NANOS = TimeUnit.SECONDS.toNanos(1);
    /** Without it, each request of a client would cost a new socket for as long as a node is dead. */
    private static final long REDIAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private static final long UNUSED_NANOS = TimeUnit.MINUTES.toNanos(2);

    private record Probe(CallerSocket socket, long lastsNanos) {}

    private final NettyLoop loop;
    private final Dialer dialer;
    private final SendBudget budget;
    private final Dialer.Target target;
    private final Runnable forget;
    private final List<Probe> probes = new ArrayList<>();
    private CallerSocket socket;
    private int probesDialed;
    private long probedAt;
    private long usedAt;
    private boolean isClosed;

    NodeLink(NettyLoop loop, Dialer dialer, SendBudget budget, Dialer.Target target, Runnable forget) {
        this.loop = loop;
        this.dialer = dialer;
        this.budget = budget;
        this.target = target;
        this.forget = forget;
        this.socket = dial();
        lookLater();
    }

    /** @throws Unavailable if the call is not taken */
    void call(byte[] request, Duration timeout, CompletableFuture<byte[]> answer) {
        usedAt = loop.nanos();
        if (socket.isEnded()) {
            if (!socket.wasAnswered() && usedAt - socket.dialedAt() < REDIAL_NANOS) {
                throw new Unavailable(socket.whyEnded());
            }
            socket = dial();
        }
        socket.call(request, usedAt, timeout, answer);
    }

    boolean isCongested() {
        return socket.isCongested();
    }

    void close(String why) {
        isClosed = true;
        forget.run();
        dropProbes();
        socket.end(why);
    }

    /** All links look at the same moments, so an idle process wakes once for all of them. */
    private void lookLater() {
        loop.atNext(LOOK_EVERY, this::look);
    }

    private void look() {
        if (isClosed) {
            return;
        }
        long now = loop.nanos();
        if (socket.hasCalls()) {
            usedAt = now;
        }
        if (now - usedAt > UNUSED_NANOS) {
            close("it is not used");
            return;
        }
        lookLater();
        if (socket.silentNanos(now) < SILENT_NANOS) {
            dropProbes();
            return;
        }
        probes.stream()
                .filter(it -> it.socket.wasAnswered() && !it.socket.isEnded())
                .findFirst()
                .ifPresentOrElse(answered -> replaceAfterGrace(answered, now), () -> probeIfDue(now));
    }

    private void replaceAfterGrace(Probe answered, long now) {
        if (now - answered.socket.heardAt() > GRACE_NANOS) {
            CallerSocket silent = socket;
            socket = answered.socket;
            probes.remove(answered);
            dropProbes();
            silent.end("the connection fell silent");
        }
    }

    private void probeIfDue(long now) {
        if (probesDialed == 0 || now - probedAt > PROBE_NANOS) {
            drop(it -> now - it.socket.dialedAt() >= it.lastsNanos);
            int turn = Integer.lowestOneBit(++probesDialed | LONGEST_PROBE);
            probes.add(new Probe(dial(), turn * PROBE_NANOS));
            probedAt = loop.nanos();
        }
    }

    private void dropProbes() {
        probesDialed = 0;
        drop(any -> true);
    }

    private void drop(Predicate<Probe> isOver) {
        for (Iterator<Probe> all = probes.iterator(); all.hasNext(); ) {
            Probe probe = all.next();
            if (isOver.test(probe)) {
                all.remove();
                probe.socket.abandon();
            }
        }
    }

    private CallerSocket dial() {
        CallerSocket fresh = new CallerSocket(loop, budget, dialer.helloTo(target));
        dialer.dial(target, fresh);
        return fresh;
    }
}
