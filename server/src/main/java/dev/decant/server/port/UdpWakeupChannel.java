package dev.decant.server.port;

import dev.decant.protocol.port.WakeupChannel;
import dev.decant.protocol.support.RecordCodec;
import dev.decant.wire.process.NettyLoop;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.DatagramPacket;
import io.netty.channel.socket.nio.NioDatagramChannel;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A ring is one datagram. An address is {@code SECRET@IP:PORT}, and a datagram without the secret is ignored, so only
 * those who can read the catalog can make a process look at it. A note follows the same bytes in its datagram.
 */
public final class UdpWakeupChannel implements WakeupChannel {
    private static final Pattern ADDRESS = Pattern.compile("([0-9a-f]{32})@(.+):([0-9]{1,5})");

    /** The kernel drops what comes meanwhile. A wake-up that is lost with it only costs time. */
    private static final Duration REST = Duration.ofMillis(100);

    private static final int WRONG_BEFORE_A_REST = 50;

    private final List<Runnable> listeners = new ArrayList<>();
    private final List<Consumer<byte[]>> noteListeners = new ArrayList<>();
    private final String key = secret();
    private final NoteCipher cipher = new NoteCipher();
    private final byte[] ownDatagram;
    private final Channel channel;
    private final String address;

    /** Blocks, so not on the loop. Others reach this process at {@code host}. */
    public UdpWakeupChannel(NettyLoop loop, InetAddress host) {
        String hex = secret();
        this.ownDatagram = datagram(hex);
        this.channel = new Bootstrap()
                .group(loop.netty())
                .channel(NioDatagramChannel.class)
                .handler(new WakeupReceiver(loop))
                .bind(host, 0)
                .syncUninterruptibly()
                .channel();
        int port = ((InetSocketAddress) channel.localAddress()).getPort();
        this.address = hex + "@" + NetUtil.toAddressString(host) + ":" + port;
    }

    @Override
    public String address() {
        return address;
    }

    private static String secret() {
        byte[] random = new byte[16];
        new SecureRandom().nextBytes(random);
        return HexFormat.of().formatHex(random);
    }

    @Override
    public String key() {
        return key;
    }

    @Override
    public byte[] seal(String other, byte[] plain) {
        return cipher.seal(other, plain);
    }

    @Override
    public Optional<byte[]> open(String other, byte[] sealed) {
        return cipher.open(other, sealed);
    }

    @Override
    public void onNote(Consumer<byte[]> listener) {
        noteListeners.add(listener);
    }

    @Override
    public void wake(String other) {
        send(other, new byte[0]);
    }

    /** Takes only numeric hosts: looking up a name would block the loop. */
    @Override
    public void send(String other, byte[] note) {
        Matcher parts = ADDRESS.matcher(other);
        InetAddress host = parts.matches() ? NetUtil.createInetAddressFromIpAddressString(parts.group(2)) : null;
        if (host == null || Integer.parseInt(parts.group(3)) > 0xffff || !channel.isWritable()) {
            return;
        }
        InetSocketAddress to = new InetSocketAddress(host, Integer.parseInt(parts.group(3)));
        channel.writeAndFlush(new DatagramPacket(Unpooled.wrappedBuffer(datagram(parts.group(1)), note), to));
    }

    @Override
    public void onWakeup(Runnable listener) {
        listeners.add(listener);
    }

    private static byte[] datagram(String secret) {
        return RecordCodec.out().text(secret).seal();
    }

    private final class WakeupReceiver extends SimpleChannelInboundHandler<DatagramPacket> {
        private final NettyLoop loop;
        private int wrong;

        WakeupReceiver(NettyLoop loop) {
            this.loop = loop;
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, DatagramPacket packet) {
            byte[] bytes = ByteBufUtil.getBytes(packet.content());
            int noteAt = Math.min(bytes.length, ownDatagram.length);
            if (MessageDigest.isEqual(ownDatagram, Arrays.copyOf(bytes, noteAt))) {
                if (noteAt == bytes.length) {
                    listeners.forEach(Runnable::run);
                } else {
                    noteListeners.forEach(it -> it.accept(Arrays.copyOfRange(bytes, noteAt, bytes.length)));
                }
            } else if (++wrong == WRONG_BEFORE_A_REST) {
                context.channel().config().setAutoRead(false);
                loop.after(REST, () -> {
                    wrong = 0;
                    context.channel().config().setAutoRead(true);
                });
            }
        }
    }
}
