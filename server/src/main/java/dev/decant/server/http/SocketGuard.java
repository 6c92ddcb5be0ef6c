package dev.decant.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.Queue;

/** Lies below TLS, which works and answers by itself, and so out of sight of all the bounds on requests. */
final class SocketGuard extends ChannelDuplexHandler {
    /** An answer has a few writes as small as this. TLS makes one for each key update that a peer asks for. */
    private static final int SMALL_BYTES = 256;

    private static final int MOST_SMALL_UNSENT = 32;

    private final ClientConnection connection;
    private final StrangerTurns turns;

    /** What one read brought, or two: see {@link #mayRead}. */
    private final Queue<Object> held = new ArrayDeque<>(1);

    private final Runnable turn = this::passOn;

    @SuppressWarnings("NullAway.Init") // Netty hands it over before any byte
    private ChannelHandlerContext context;

    private int smallUnsent;
    private boolean hasBegun;
    private long reads;

    SocketGuard(ClientConnection connection, StrangerTurns turns) {
        this.connection = connection;
        this.turns = turns;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext added) {
        context = added;
    }

    boolean hasBegun() {
        return hasBegun;
    }

    long reads() {
        return reads;
    }

    boolean awaitsItsTurn() {
        return !held.isEmpty();
    }

    /** Behind a TLS hello that waits it reads once more, so that no handshake is computed for a peer that has gone. */
    boolean mayRead() {
        return held.isEmpty() || (held.size() == 1 && !hasBegun && connection.isInHandshake());
    }

    /** Not by way of TLS, which would first wait for the peer to take its goodbye. */
    void hangUp() {
        context.close();
    }

    @Override
    public void channelRead(ChannelHandlerContext current, Object bytes) {
        reads++;
        if (awaitsItsTurn() || (connection.isStranger() && turns.isResting())) {
            held.add(bytes);
            turns.runLater(connection.address(), hasBegun, turn);
            connection.readIfWanted();
        } else if (connection.isStranger()) {
            turns.run(() -> {
                beginTurn();
                current.fireChannelRead(bytes);
            });
        } else {
            current.fireChannelRead(bytes);
        }
    }

    private void beginTurn() {
        connection.hadATurn(!hasBegun);
        hasBegun = true;
    }

    private void passOn() {
        beginTurn();
        while (!held.isEmpty()) {
            context.fireChannelRead(held.remove());
        }
        context.fireChannelReadComplete();
        connection.readIfWanted();
    }

    /** During a handshake TLS asks for more by itself. */
    @Override
    public void read(ChannelHandlerContext current) {
        if (mayRead()) {
            current.read();
        }
    }

    @Override
    public void write(ChannelHandlerContext current, Object message, ChannelPromise promise) {
        if (!(message instanceof ByteBuf bytes) || bytes.readableBytes() > SMALL_BYTES) {
            current.write(message, promise);
            return;
        }
        smallUnsent++;
        current.write(message, promise.unvoid()).addListener(sent -> smallUnsent--);
        if (smallUnsent > MOST_SMALL_UNSENT) {
            current.close();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext current) {
        turns.forget(connection.address(), turn);
        held.forEach(ReferenceCountUtil::release);
        held.clear();
        current.fireChannelInactive();
    }
}
