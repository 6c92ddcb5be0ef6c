package dev.decant.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.decant.protocol.port.Unavailable;
import dev.decant.wire.FrameHead.Kind;
import dev.decant.wire.process.NettyLoop;
import io.netty.channel.ChannelHandlerContext;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** The caller's end of one connection. A request is sent on it once or never, and on no other. */
final class CallerSocket extends FramedSocket {
    private static final Duration LONGEST_TIMEOUT = Duration.ofDays(365);
    private static final String FULL = "too much is waiting for it already";

    /** A sweep looks at every call, so it rests this long for each before the next. */
    private static final long REST_NANOS_A_CALL = 2_000;

    private static final class OpenCall {
        final long id;
        final long deadline;
        final Duration timeout;
        final CompletableFuture<byte[]> answer;
        byte[] unsent;

        OpenCall(long id, long deadline, Duration timeout, CompletableFuture<byte[]> answer, byte[] request) {
            this.id = id;
            this.deadline = deadline;
            this.timeout = timeout;
            this.answer = answer;
            this.unsent = request;
        }
    }

    private final NettyLoop loop;
    private final SendBudget budget;
    private final Hello hello;
    private final long dialedAt;
    private final Congestion congestion;
    private final Map<Long, OpenCall> calls = new HashMap<>();
    private long lastId;
    /** The calls beyond it are the queue, so one that times out there is never sent. */
    private long lastSentId;

    private long heldBytes;
    private boolean isConnected;
    private boolean wasAnswered;
    /** Whether the node should be heard from. A call's timeout does not end that. */
    private boolean isOwed;

    private long heardAt;
    private long owedSince;
    private @Nullable Future<?> sweep;
    private long sweepAt;
    private String whyEnded = "";

    CallerSocket(NettyLoop loop, SendBudget budget, Hello hello) {
        this.loop = loop;
        this.budget = budget;
        this.hello = hello;
        this.dialedAt = loop.nanos();
        this.congestion = new Congestion(dialedAt);
    }

    void call(byte[] request, long now, Duration timeout, CompletableFuture<byte[]> answer) {
        if (!budget.makeRoomFor(this, now)) {
            throw new Unavailable(FULL);
        }
        long deadline = now + (timeout.compareTo(LONGEST_TIMEOUT) < 0 ? timeout : LONGEST_TIMEOUT).toNanos();
        lastId++;
        calls.put(lastId, new OpenCall(lastId, deadline, timeout, answer, request));
        hold(CALL_BYTES + SendBudget.heapOf(request));
        if (!isOwed) {
            isOwed = true;
            owedSince = now;
        }
        sweepBy(deadline);
        sendQueued();
    }

    @Override
    public void channelActive(ChannelHandlerContext ctx) {
        isConnected = true;
        send(Kind.HELLO, 0, hello.encode(), false);
        sendQueued();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext ctx) {
        sendQueued();
    }

    private void sendQueued() {
        while (isConnected && hasUnsent() && channel().isWritable()) {
            OpenCall call = calls.get(++lastSentId);
            if (call != null) {
                byte[] request = call.unsent;
                call.unsent = EMPTY;
                hold(-SendBudget.heapOf(request));
                send(Kind.REQUEST, call.id, request, hello.isCompressed());
            }
        }
    }

    boolean hasUnsent() {
        return lastSentId < lastId;
    }

    void giveUpOldestUnsent() {
        OpenCall call = null;
        while (call == null && hasUnsent()) {
            call = calls.get(++lastSentId);
        }
        if (call != null) {
            finish(call);
            CompletableFuture<byte[]> answer = call.answer;
            // Not on this stack, which is that of another call.
            loop.execute(() -> answer.completeExceptionally(new Unavailable(FULL)));
        }
    }

    @Override
    boolean admits(FrameHead next) {
        return switch (next.kind()) {
            case ANSWER -> calls.containsKey(next.id());
            case FAILURE, PULSE -> true;
            case HELLO, REQUEST -> throw new IllegalArgumentException("it sent a frame that only callers send");
        };
    }

    @Override
    void onFrame(FrameHead whole, byte[] plain) {
        if (whole.kind() == Kind.PULSE) {
            wasAnswered = true;
        } else if (whole.id() == 0) {
            end(new String(plain, UTF_8));
        } else {
            OpenCall call = calls.get(whole.id());
            if (call != null && whole.kind() == Kind.ANSWER) {
                finish(call);
                call.answer.complete(plain);
            } else if (call != null) {
                finish(call);
                call.answer.completeExceptionally(new Unavailable(new String(plain, UTF_8)));
            }
        }
    }

    @Override
    void onHeard() {
        heardAt = loop.nanos();
        congestion.heard(heardAt, isWithinFrame());
        owedSince = heardAt;
        isOwed = hasCalls();
    }

    @Override
    void onEnd(String why) {
        whyEnded = why;
        if (sweep != null) {
            sweep.cancel(false);
        }
        List<OpenCall> open = List.copyOf(calls.values());
        open.forEach(this::finish);
        Unavailable failure = new Unavailable(why);
        // A write may end the connection while a call is being made, and that call must return before it fails.
        loop.execute(() -> open.forEach(call -> call.answer.completeExceptionally(failure)));
    }

    /** One timer serves all calls, and a call that is not the first to fall due does not touch it. */
    private void sweepBy(long deadline) {
        if (sweep == null || deadline - sweepAt < 0) {
            if (sweep != null) {
                sweep.cancel(false);
            }
            sweepAt = deadline;
            sweep = loop.lookBy(deadline, this::failOverdue);
        }
    }

    private void failOverdue() {
        sweep = null;
        long now = loop.nanos();
        List<OpenCall> overdue =
                calls.values().stream().filter(call -> call.deadline - now <= 0).toList();
        overdue.forEach(this::finish);
        calls.values().stream()
                .mapToLong(call -> call.deadline - now)
                .min()
                .ifPresent(soonest -> sweepBy(now + Math.max(soonest, calls.size() * REST_NANOS_A_CALL)));
        for (OpenCall call : overdue) {
            call.answer.completeExceptionally(new Unavailable("no answer within " + call.timeout.toMillis() + " ms"));
        }
    }

    private void finish(OpenCall call) {
        calls.remove(call.id);
        hold(-CALL_BYTES - SendBudget.heapOf(call.unsent));
    }

    private void hold(int bytes) {
        heldBytes += bytes;
        budget.add(this, bytes);
    }

    long heldBytes() {
        return heldBytes;
    }

    long silentNanos(long now) {
        return isOwed && !isEnded() ? now - owedSince : 0;
    }

    boolean isCongested() {
        return !isEnded() && congestion.holdsAt(loop.nanos());
    }

    boolean hasCalls() {
        return !calls.isEmpty();
    }

    /** Whether the node has accepted the hello. */
    boolean wasAnswered() {
        return wasAnswered;
    }

    long dialedAt() {
        return dialedAt;
    }

    long heardAt() {
        return heardAt;
    }

    String whyEnded() {
        return whyEnded;
    }
}
