package dev.decant.wire;

import dev.decant.protocol.port.Unavailable;
import dev.decant.store.port.FileTransport;
import dev.decant.store.port.Image;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.EventLoop;
import io.netty.channel.nio.NioEventLoopGroup;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;

/**
 * Files between nodes, over the port for calls. The {@link WireListener} checks each receiver's credentials as it does any caller's,
 * and then hands the connection to one thread that only sends files.
 */
public final class WireFiles implements FileTransport, AutoCloseable {
    static final String GONE = "its builder no longer has it";

    private static final Duration PATIENCE = Duration.ofSeconds(5);
    private static final int MOST_CONNECTIONS = 1024;

    /** Receivers close their unused connections sooner, so this ends only those of dead or stalled ones. */
    private static final int IDLE_PATIENCES = 6;

    /** An image that the kernel can send by itself. */
    public interface InFile extends Image {
        FileChannel channel();
    }

    private final NioEventLoopGroup group = new NioEventLoopGroup(1, new DefaultThreadFactory("files", true));
    private final EventLoop thread = group.next();
    private final Map<Long, Image> offers = new ConcurrentHashMap<>();
    private final AtomicInteger connections = new AtomicInteger();
    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    private final String ownAddress;
    private final LongConsumer charge;
    private final Duration patience;
    private final FileFetcher fetcher;
    private long chargedNanos;

    /**
     * @param charge is told the nanoseconds of CPU that sending takes. Fetching takes those of the worker that reads the image
     * @throws IllegalArgumentException if the credentials' files cannot be used
     */
    public WireFiles(String ownAddress, WireCredentials credentials, LongConsumer charge) {
        this(ownAddress, credentials, charge, PATIENCE);
    }

    WireFiles(String ownAddress, WireCredentials credentials, LongConsumer charge, Duration patience) {
        this.ownAddress = ownAddress;
        this.charge = charge;
        this.patience = patience;
        this.fetcher = new FileFetcher(credentials, thread, patience);
    }

    @Override
    public void offer(long id, Image image) {
        offers.put(id, image);
    }

    /** Freeing a file's pages takes a millisecond, which is too long for the loop. */
    @Override
    public void withdraw(long id) {
        Image image = offers.remove(id);
        if (image != null && !group.isShuttingDown()) {
            thread.execute(image::close);
        }
    }

    @Override
    public Image offeredAt(String address, long id, long bytes) {
        fetcher.hasHeardFrom(address);
        return new Image() {
            @Override
            public long bytes() {
                return bytes;
            }

            @Override
            public void read(long at, ByteBuffer into) {
                if (address.equals(ownAddress)) {
                    offered(id)
                            .orElseThrow(() -> new Unavailable("a file cannot be fetched: " + GONE))
                            .read(at, into);
                } else {
                    fetcher.fetch(address, id, at, into);
                }
            }
        };
    }

    /** Of the files that wait for their receivers. */
    public long offeredBytes() {
        return offers.values().stream().mapToLong(Image::bytes).sum();
    }

    Optional<Image> offered(long id) {
        return Optional.ofNullable(offers.get(id));
    }

    void chargeOwnThread() {
        long used = threads.getCurrentThreadCpuTime();
        charge.accept(used - chargedNanos);
        chargedNanos = used;
    }

    /** Takes a member's connection off the listener's loop, on which this is called, and only then answers its hello. */
    void adopt(Channel channel, ChannelHandler greeter) {
        channel.closeFuture().addListener(closed -> connections.decrementAndGet());
        if (connections.incrementAndGet() > MOST_CONNECTIONS || group.isShuttingDown()) {
            channel.close();
            return;
        }
        channel.pipeline().remove(greeter);
        FileSocket socket = new FileSocket(this);
        channel.pipeline().addLast(socket);
        channel.deregister()
                .addListener(left -> thread.register(channel).addListener(arrived -> {
                    if (arrived.isSuccess() && channel.isActive()) {
                        long idle = IDLE_PATIENCES * patience.toNanos();
                        channel.pipeline().addFirst(new IdleStateHandler(idle, 0, 0, TimeUnit.NANOSECONDS));
                        socket.send(FrameHead.Kind.PULSE, 0, FramedSocket.EMPTY, false);
                    } else {
                        channel.unsafe().closeForcibly();
                    }
                }));
    }

    /** Fails the fetches that are under way, in both directions. */
    @Override
    public void close() {
        group.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        fetcher.close();
    }
}
