package dev.decant.server.port;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.wire.process.NettyLoop;
import java.net.InetAddress;
import java.time.Clock;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class UdpWakeupChannelTest {
    @Test
    @Timeout(60)
    void ringsOnlyWithTheSecret() throws InterruptedException {
        try (NettyLoop loop = new NettyLoop(Clock.systemUTC())) {
            UdpWakeupChannel channel = new UdpWakeupChannel(loop, InetAddress.getLoopbackAddress());
            UdpWakeupChannel visitor = new UdpWakeupChannel(loop, InetAddress.getLoopbackAddress());
            Semaphore wakeups = new Semaphore(0);
            channel.onWakeup(wakeups::release);

            String guessed = "0".repeat(32) + channel.address().substring(32);
            loop.execute(() ->
                    List.of("", guessed + "99", guessed, channel.address()).forEach(visitor::wake));

            wakeups.acquire();
            loop.netty().submit(() -> {}).sync();
            assertThat(wakeups.availablePermits()).isZero();
        }
    }

    @Test
    @Timeout(60)
    void carriesTheLargestNoteOnlyWithTheSecretAndKeepsItsKeyOutOfItsAddress() {
        try (NettyLoop loop = new NettyLoop(Clock.systemUTC())) {
            UdpWakeupChannel channel = new UdpWakeupChannel(loop, InetAddress.getLoopbackAddress());
            UdpWakeupChannel visitor = new UdpWakeupChannel(loop, InetAddress.getLoopbackAddress());
            CompletableFuture<byte[]> first = new CompletableFuture<>();
            channel.onNote(first::complete);
            byte[] note = new byte[UdpWakeupChannel.MOST_NOTE_BYTES];
            new Random(1).nextBytes(note);

            loop.execute(() -> {
                visitor.send("0".repeat(32) + channel.address().substring(32), new byte[] {1});
                visitor.wake(channel.address());
                visitor.send(channel.address(), note);
            });

            assertThat(first.join()).isEqualTo(note);
            assertThat(channel.address()).doesNotContain(channel.key());
        }
    }

    @Test
    @Timeout(60)
    void readsOnlySoManyWrongDatagramsInASecond() {
        try (NettyLoop loop = new NettyLoop(Clock.systemUTC())) {
            UdpWakeupChannel channel = new UdpWakeupChannel(loop, InetAddress.getLoopbackAddress());
            UdpWakeupChannel visitor = new UdpWakeupChannel(loop, InetAddress.getLoopbackAddress());
            CompletableFuture<Long> wokenAt = new CompletableFuture<>();
            channel.onWakeup(() -> wokenAt.complete(loop.nanos()));

            String guessed = "0".repeat(32) + channel.address().substring(32);
            long sentAt = CompletableFuture.supplyAsync(
                            () -> {
                                Collections.nCopies(140, guessed).forEach(visitor::wake);
                                visitor.wake(channel.address());
                                return loop.nanos();
                            },
                            loop)
                    .join();

            assertThat(Duration.ofNanos(wokenAt.join() - sentAt)).isGreaterThan(Duration.ofMillis(150));
        }
    }
}
