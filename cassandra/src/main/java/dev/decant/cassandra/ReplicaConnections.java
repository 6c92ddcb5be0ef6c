package dev.decant.cassandra;

import dev.decant.bulk.BulkNode;
import dev.decant.bulk.BulkNode.LocalRow;
import dev.decant.bulk.BulkNode.RowRef;
import dev.decant.bulk.wire.NonBlockingCaller;
import dev.decant.bulk.wire.RpcAddress;
import dev.decant.bulk.wire.RpcCredentials;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;

/** The connections of {@link DirectReads}, one for each call under way. They are on the loop, so a read crosses no thread. */
final class ReplicaConnections implements DirectReads.Caller {
    private static final Method GET = Stream.of(BulkNode.class.getMethods())
            .filter(method -> method.getName().equals("get"))
            .findFirst()
            .orElseThrow();

    /** A node that is at work says so four times a second. */
    private static final int SILENCE_SECONDS = 2;

    private final EventLoopGroup io;
    private final RpcCredentials access;
    private final Runnable beforeCall;
    private final Map<RpcAddress, Deque<Connection>> idle = new HashMap<>();

    /** @param io the loop's own thread */
    ReplicaConnections(EventLoopGroup io, RpcCredentials access, Runnable beforeCall) {
        this.io = io;
        this.access = access;
        this.beforeCall = beforeCall;
    }

    @Override
    public CompletableFuture<List<LocalRow>> get(RpcAddress node, List<RowRef> keys) {
        return Async.call(() -> {
            beforeCall.run();
            Deque<Connection> pool = idle.computeIfAbsent(node, first -> new ArrayDeque<>());
            return (pool.isEmpty() ? new Connection(node, pool) : pool.pop()).get(keys);
        });
    }

    void close() {
        idle.values().forEach(pool -> List.copyOf(pool).forEach(Connection::close));
    }

    private static SslHandler tls(SSLContext context, RpcAddress node) {
        SSLEngine engine = context.createSSLEngine(node.host(), node.port());
        engine.setUseClientMode(true);
        SSLParameters parameters = engine.getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm("HTTPS");
        engine.setSSLParameters(parameters);
        return new SslHandler(engine);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // whatever fails closes the channel, and that fails the call
    private final class Connection extends ByteToMessageDecoder {
        private final Deque<Connection> pool;
        private final Channel channel = new NioSocketChannel();
        private final NonBlockingCaller caller =
                new NonBlockingCaller(access, bytes -> channel.writeAndFlush(Unpooled.wrappedBuffer(bytes)));
        private final CompletableFuture<Void> ready = new CompletableFuture<>();
        private CompletableFuture<List<LocalRow>> result = new CompletableFuture<>();

        Connection(RpcAddress node, Deque<Connection> pool) {
            this.pool = pool;
            access.tls().ifPresent(context -> channel.pipeline().addLast(tls(context, node)));
            new Bootstrap()
                    .group(io)
                    .channelFactory(() -> channel)
                    .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, 1000 * SILENCE_SECONDS)
                    .handler(new IdleStateHandler(0, 0, SILENCE_SECONDS))
                    .connect(node.host(), node.port());
            channel.pipeline().addLast(this);
            channel.closeFuture().addListener(closed -> {
                pool.remove(this);
                result.completeExceptionally(new Unavailable("storage node " + node + " did not answer"));
            });
        }

        @SuppressWarnings("unchecked") // the codec goes by the method's declared type
        CompletableFuture<List<LocalRow>> get(List<RowRef> keys) {
            CompletableFuture<List<LocalRow>> rows = new CompletableFuture<>();
            result = rows;
            ready.thenCompose(proved -> caller.call(GET, keys)).whenComplete((answer, failure) -> {
                pool.push(this);
                if (failure == null) {
                    rows.complete((List<LocalRow>) answer);
                } else {
                    rows.completeExceptionally(failure);
                }
            });
            return rows;
        }

        @Override
        public void channelActive(ChannelHandlerContext context) {
            caller.greet().thenRun(() -> ready.complete(null));
        }

        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
                throws IOException, ReflectiveOperationException {
            ByteBuffer arrived = in.nioBuffer();
            caller.receive(arrived);
            in.skipBytes(arrived.position());
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event instanceof io.netty.handler.timeout.IdleStateEvent && !result.isDone()) {
                close();
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
            close();
        }

        void close() {
            channel.close();
        }
    }
}
