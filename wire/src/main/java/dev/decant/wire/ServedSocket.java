package dev.decant.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.decant.protocol.support.Async;
import dev.decant.store.port.Network;
import dev.decant.wire.FrameHead.Kind;
import io.netty.channel.ChannelHandlerContext;
import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The node's end of one connection. A caller that sends faster than it is served, or than it reads, is not read for a while.
 * Where all callers together ask too much, single calls fail.
 */
final class ServedSocket extends FramedSocket {
    private static final Logger LOG = LoggerFactory.getLogger("wire");
    private static final byte[] OVERLOADED = "it is overloaded".getBytes(UTF_8);

    /** Five seconds. After so long without progress, a connection gives way to others that lack room. */
    private static final int STALLED_TICKS = 10;
    /** An hour, which no handshake takes at any lag. */
    private static final int STRANGER_TICKS = 7200;

    private record Request(long id, byte[] bytes) {}

    private final WireListener listener;
    private final Network.Service service;
    private final InetAddress from;
    /** What had been read already when the caller stopped taking answers. */
    private final Queue<Request> waiting = new ArrayDeque<>();
    /** Null while the caller is a stranger. */
    private @Nullable LaneRoom room;

    private boolean isForFiles;
    private boolean isCompressed;
    private long arrivingBytes;
    private long requestBytes;
    private long answerBytes;
    private boolean isServing;
    private long ticks;
    private long heardAtTick;
    private long spokeAtTick;
    private long drainedAtTick;
    private boolean owesSign;

    ServedSocket(WireListener listener, Network.Service service, InetAddress from) {
        this.listener = listener;
        this.service = service;
        this.from = from;
    }

    InetAddress from() {
        return from;
    }

    @Override
    boolean admits(FrameHead next) {
        if (room == null) {
            if (next.kind() != Kind.HELLO || next.sentBytes() != Hello.BYTES || next.plainBytes() != Hello.BYTES) {
                throw new IllegalArgumentException("a stranger did not begin with a hello");
            }
            return true;
        }
        if (isForFiles || next.kind() != Kind.REQUEST || next.id() == 0) {
            throw new IllegalArgumentException("a caller sent something other than a request");
        }
        long cost = (long) CALL_BYTES + next.plainBytes();
        if (!room.fits(cost)) {
            say(Kind.FAILURE, next.id(), OVERLOADED);
            return false;
        }
        room.add(cost);
        arrivingBytes = cost;
        return true;
    }

    @Override
    void onFrame(FrameHead whole, byte[] plain) {
        if (room == null) {
            greet(Hello.decode(plain));
            return;
        }
        requestBytes += arrivingBytes;
        arrivingBytes = 0;
        waiting.add(new Request(whole.id(), plain));
        serveWaiting();
    }

    private void greet(Hello hello) {
        room = listener.welcome(this, hello).orElse(null);
        if (room == null) {
            send(Kind.FAILURE, 0, "it does not accept this secret".getBytes(UTF_8), false);
            channel().flush();
            end("the secret is wrong");
        } else if (hello.lane() == Network.Lane.FILES) {
            isForFiles = true;
            listener.handToFiles(this);
        } else {
            isCompressed = hello.isCompressed();
            say(Kind.PULSE, 0, EMPTY);
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext ctx) {
        serveWaiting();
    }

    private void serveWaiting() {
        if (isServing || room == null || isEnded()) {
            return;
        }
        isServing = true;
        while (!waiting.isEmpty() && channel().isWritable()) {
            serve(waiting.remove());
        }
        isServing = false;
        channel().config().setAutoRead(channel().isWritable() && requestBytes < room.requestShare());
    }

    private void serve(Request request) {
        long id = request.id();
        long cost = (long) CALL_BYTES + request.bytes().length;
        Async.whenEnded(Async.call(() -> service.serve(request.bytes())), (answer, failure) -> {
            if (channel().eventLoop().inEventLoop()) {
                answer(id, cost, answer, failure);
            } else {
                channel().eventLoop().execute(() -> answer(id, cost, answer, failure));
            }
        });
    }

    private void answer(long id, long cost, byte @Nullable [] answer, @Nullable Throwable failure) {
        LaneRoom lane = requireNonNull(room);
        requestBytes -= cost;
        lane.add(-cost);
        if (isEnded()) {
            return;
        }
        if (answer == null || answer.length > Network.MOST_BYTES) {
            String why = answer == null ? "it failed: " + failure : "its answer has " + answer.length + " bytes";
            LOG.atError().setCause(failure).addKeyValue("detail", why).log("a call has no answer to send");
            say(Kind.FAILURE, id, why.getBytes(UTF_8));
        } else if (answer.length <= cost || (answerBytes < lane.answerShare() && lane.fits(answer.length))) {
            say(Kind.ANSWER, id, answer);
        } else {
            say(Kind.FAILURE, id, OVERLOADED);
        }
        serveWaiting();
    }

    private void say(Kind kind, long id, byte[] plain) {
        LaneRoom lane = requireNonNull(room);
        long cost = (long) CALL_BYTES + plain.length;
        if (answerBytes == 0) {
            drainedAtTick = ticks;
        }
        spokeAtTick = ticks;
        owesSign = false;
        var sending = send(kind, id, plain, isCompressed);
        answerBytes += cost;
        lane.add(cost);
        sending.addListener(sent -> {
            drainedAtTick = ticks;
            answerBytes -= cost;
            lane.add(-cost);
        });
    }

    @Override
    void onHeard() {
        heardAtTick = ticks;
        owesSign = true;
    }

    void tick() {
        ticks++;
        if (isEnded()) {
            return;
        }
        if (!channel().config().isAutoRead()) {
            heardAtTick = ticks;
        }
        if (room == null) {
            if (ticks > STRANGER_TICKS) {
                end("a stranger never said hello");
            }
        } else if (room.wasShort() && isStalled()) {
            LOG.atWarn().addKeyValue("from", from.getHostAddress()).log("a stalled caller gave way to others");
            end("it is stalled");
        } else if ((owesSign || requestBytes > 0) && answerBytes == 0 && ticks - spokeAtTick >= 2) {
            say(Kind.PULSE, 0, EMPTY);
        }
    }

    private boolean isStalled() {
        return (arrivingBytes > 0 && ticks - heardAtTick > STALLED_TICKS)
                || (answerBytes > 0 && ticks - drainedAtTick > STALLED_TICKS);
    }

    /** Requests that are being served keep their room until they are answered. */
    @Override
    void onEnd(String why) {
        LOG.atDebug().addKeyValue("from", from).addKeyValue("detail", why).log("a connection ended");
        listener.forget(this, room == null);
        if (room != null) {
            room.add(-arrivingBytes);
            for (Request request : waiting) {
                room.add(-CALL_BYTES - (long) request.bytes().length);
            }
        }
        arrivingBytes = 0;
        waiting.clear();
    }
}
