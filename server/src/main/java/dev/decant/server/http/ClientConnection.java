package dev.decant.server.http;

import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.Bugs;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.nio.AbstractNioChannel;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One client's socket: one exchange at a time, in order. What cannot be handled yet is left in the socket. */
final class ClientConnection extends ChannelInboundHandlerAdapter implements Caller {
    private static final int MOST_ANSWERS_TO_A_STRANGER = 32;
    private static final Duration SILENCE_IN_A_HANDSHAKE = Duration.ofSeconds(10);

    /** How much of the pipelined requests is read to find an end behind them. */
    private static final int READ_AHEAD_BYTES = 2 * RequestDecoder.READ_BYTES;

    /** Or a client that trickles bytes, or records that hold none, would keep its write waiting. */
    private static final int MOST_POLLS = 16;

    private final HttpListener listener;
    private final Channel channel;
    private final InetAddress address;
    private final SocketGuard guard;
    private final RequestDecoder decoder = new RequestDecoder(this);
    private final Queue<HttpObject> unread = new ArrayDeque<>(4);
    private @Nullable HttpExchange exchange;
    private boolean delivering;
    private boolean closing;
    private long idleSince;
    private int headHeap;
    private boolean isStranger;
    private long strangerSince;
    private int answersToStranger;
    private long lastTurnAt;

    ClientConnection(HttpListener listener, Channel channel, StrangerTurns turns) {
        this.listener = listener;
        this.channel = channel;
        this.address = ((InetSocketAddress) channel.remoteAddress()).getAddress();
        this.guard = new SocketGuard(this, turns);
        this.idleSince = listener.now();
        this.lastTurnAt = idleSince;
    }

    void attach(Optional<SslContext> tls) {
        becomeStranger();
        channel.pipeline().addLast(guard);
        tls.ifPresent(context -> {
            SslHandler handler = context.newHandler(channel.alloc());
            // Netty's own limit would count the waits for a turn too: see hasLeftItsHandshake.
            handler.setHandshakeTimeoutMillis(0);
            channel.pipeline().addLast(handler);
        });
        channel.pipeline().addLast(decoder, new HttpResponseEncoder(), this);
    }

    /** A connection is a stranger until it shows a good token, and again once it has shown a bad one. */
    void becomeStranger() {
        if (!isStranger && !closing) {
            isStranger = true;
            strangerSince = listener.now();
            answersToStranger = 0;
            listener.strangers().add(address, guard.hasBegun(), this);
        }
    }

    void showedAGoodToken() {
        if (isStranger) {
            listener.strangers().authenticatedFrom(address);
            endStranger();
        }
    }

    private void endStranger() {
        if (isStranger) {
            isStranger = false;
            listener.strangers().remove(address, this);
        }
    }

    boolean isStranger() {
        return isStranger;
    }

    void hadATurn(boolean isFirst) {
        if (isFirst && isStranger) {
            listener.strangers().add(address, true, this);
        }
        lastTurnAt = listener.now();
    }

    InetAddress address() {
        return address;
    }

    /** A stranger is told to close well before it is closed on, which could cross a request on its way. */
    boolean mayStayAfterAnswer() {
        return isStranger
                ? ++answersToStranger < MOST_ANSWERS_TO_A_STRANGER
                        && listener.now() - strangerSince < HttpListener.CLIENT_PATIENCE.toNanos() / 2
                : !listener.isCrowded();
    }

    void readIfWanted() {
        channel.config().setAutoRead(unread.isEmpty() && guard.mayRead());
    }

    boolean wantsInput() {
        return unread.isEmpty() && !closing;
    }

    /** A connection counts for its largest head, since the parser keeps a buffer of that size. */
    void headTakes(int heapBytes) {
        int more = heapBytes - headHeap;
        if (more > 0 && !closing) {
            headHeap = heapBytes;
            listener.headsGrew(more);
        }
    }

    int headHeap() {
        return headHeap;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (closing || !(message instanceof HttpObject object)) {
            ReferenceCountUtil.release(message);
            return;
        }
        unread.add(object);
        deliver();
    }

    void deliver() {
        if (delivering) {
            return;
        }
        delivering = true;
        try {
            while (!unread.isEmpty() && (exchange == null || exchange.wantsBody())) {
                deliver(unread.remove());
            }
        } finally {
            delivering = false;
        }
        readIfWanted();
        if (wantsInput()) {
            decoder.resume();
        }
    }

    private void deliver(HttpObject object) {
        try {
            if (exchange == null && object instanceof HttpRequest head) {
                exchange = new HttpExchange(listener, this, head);
                exchange.begin();
            } else if (exchange != null && object instanceof HttpContent piece) {
                exchange.receive(piece);
            } else {
                close();
            }
        } finally {
            ReferenceCountUtil.release(object);
        }
    }

    ChannelFuture send(HttpObject object) {
        return channel.writeAndFlush(object);
    }

    void exchangeEnded(boolean keepAlive) {
        exchange = null;
        idleSince = listener.now();
        if (keepAlive) {
            deliver();
        } else {
            close();
        }
    }

    ChannelFuture close() {
        dropUnread();
        return channel.close();
    }

    /** It reads first: to close thousands takes a while, and requests arrive meanwhile. */
    void closeUnlessAskedSince(long nanos) {
        if (isIdle()) {
            ((AbstractNioChannel.NioUnsafe) channel.unsafe()).read();
        }
        if (exchange == null || exchange.beganBefore(nanos)) {
            close();
        }
    }

    /** To make room, so at once. */
    void evict() {
        forget();
        guard.hangUp();
    }

    private void forget() {
        dropUnread();
        endStranger();
        listener.closed(this);
    }

    private void dropUnread() {
        closing = true;
        listener.headsShrank(headHeap);
        headHeap = 0;
        unread.forEach(ReferenceCountUtil::release);
        unread.clear();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        forget();
        if (exchange != null) {
            exchange.abandon();
        }
    }

    /** A reset, or a failed TLS handshake: the client's affair, and no reason to log. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        close();
    }

    /** A client that neither sends its body nor reads its answer would hold its share for ever, and so would a stranger. */
    void closeIfStalledSince(long nanos) {
        if (exchange != null && exchange.hasWaitedForClientSince(nanos)) {
            exchange.abandon();
            close();
        } else if (isStranger && (strangerSince - nanos < 0 || hasLeftItsHandshake())) {
            evict();
        }
    }

    /** See {@link RequestAdmission.Share#tokensPartOf}. It is 0 unless its request has waited for its client since then. */
    long stalledPartOf(ResourceBudget room, long nanos) {
        return exchange != null && exchange.hasWaitedForClientSince(nanos)
                ? exchange.share().tokensPartOf(room)
                : 0;
    }

    boolean isInHandshake() {
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        return tls != null && !tls.handshakeFuture().isDone();
    }

    private boolean hasLeftItsHandshake() {
        return isInHandshake()
                && !guard.awaitsItsTurn()
                && listener.now() - lastTurnAt > SILENCE_IN_A_HANDSHAKE.toNanos();
    }

    boolean isOpen() {
        return !closing;
    }

    /** The loop's own knowledge is as old as its last poll, and it reads nothing behind a pipelined request. */
    @Override
    public boolean isConnected() {
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        return isOpen()
                && (tls == null || !tls.sslCloseFuture().isDone())
                && listener.hangUp()
                        .filter(it -> it.hasReached(((AbstractNioChannel.NioUnsafe) channel.unsafe()).ch()))
                        .isEmpty();
    }

    @Override
    public CompletableFuture<Void> hearOut() {
        if (channel.pipeline().get(SslHandler.class) == null
                && listener.hangUp().isPresent()) {
            return Async.done();
        }
        CompletableFuture<Void> heard = new CompletableFuture<>();
        readOn(heard, MOST_POLLS);
        return heard;
    }

    /** A task that is scheduled from within a task runs only after the loop has polled again. */
    private void readOn(CompletableFuture<Void> heard, int pollsLeft) {
        long reads = guard.reads();
        Runnable afterThePoll = () -> {
            if (guard.reads() == reads || pollsLeft == 1) {
                heard.complete(null);
            } else {
                readOn(heard, pollsLeft - 1);
            }
        };
        EventLoop loop = channel.eventLoop();
        loop.execute(() -> {
            if (isOpen() && decoder.waitingBytes() < READ_AHEAD_BYTES) {
                channel.read();
            }
            loop.schedule(Bugs.guarded(afterThePoll), 0, TimeUnit.NANOSECONDS);
        });
    }

    boolean isIdle() {
        return exchange == null && !closing && !guard.awaitsItsTurn();
    }

    /** Closing it loses no work. */
    boolean isExpendable(long stuckSince) {
        return !closing && (exchange == null ? idleSince - stuckSince < 0 : exchange.isExpendable(stuckSince));
    }

    long idleSince() {
        return idleSince;
    }
}
