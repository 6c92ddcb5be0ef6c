package dev.decant.wire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.wire.FrameHead.Kind;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;

class FramesTest {
    private static final class Recorder extends FramedSocket {
        final List<byte[]> frames = new ArrayList<>();

        @Override
        boolean admits(FrameHead next) {
            return next.id() >= 0;
        }

        @Override
        void onFrame(FrameHead whole, byte[] plain) {
            frames.add(plain);
        }

        @Override
        void onHeard() {}

        @Override
        void onEnd(String why) {}
    }

    @Property(seed = "1", tries = 300)
    void framesArriveWholeHoweverTheirBytesAreSplit(
            @ForAll @Size(max = 6) List<@IntRange(max = 2000) Integer> lengths,
            @ForAll boolean compressed,
            @ForAll @IntRange(min = 1, max = 300) int step) {
        List<byte[]> bodies = lengths.stream().map(FramesTest::compressible).toList();
        assertThat(read(written(bodies, compressed), step).frames).containsExactlyElementsOf(bodies);
    }

    @Property(seed = "2", tries = 1000)
    void aFlippedBitNeverGivesAnotherFrame(
            @ForAll @IntRange(max = 600) int length,
            @ForAll boolean compressed,
            @ForAll @IntRange(max = 100_000) int bit) {
        byte[] body = compressible(length);
        byte[] bytes = written(List.of(body), compressed);
        bytes[bit / 8 % bytes.length] ^= (byte) (1 << (bit % 8));
        Recorder reader = read(bytes, 64);
        assertThat(reader.frames).allMatch(it -> Arrays.equals(it, body));
        assertThat(reader.isEnded() || reader.frames.size() == 1).isTrue();
    }

    @Property(seed = "3", tries = 300)
    void noiseEndsTheConnection(@ForAll long seed) {
        Recorder reader = read(Rig.noise(seed, 100), 7);
        assertThat(reader.frames).isEmpty();
        assertThat(reader.isEnded()).isTrue();
    }

    @Test
    void aBodyThatUnpacksToMoreThanItClaimsEndsTheConnection() {
        byte[] packed = com.github.luben.zstd.Zstd.compress(new byte[1 << 20]);
        byte[] head =
                new FrameHead(Kind.REQUEST, 1, packed.length, 1000, FrameHead.checksum(new byte[1000], 1000)).encode();
        Recorder reader = read(
                ByteBuffer.allocate(head.length + packed.length)
                        .put(head)
                        .put(packed)
                        .array(),
                9);
        assertThat(reader.frames).isEmpty();
        assertThat(reader.isEnded()).isTrue();
    }

    private static byte[] compressible(int length) {
        return Arrays.copyOf(Rig.noise(length, length / 2), length);
    }

    /** Each body is followed by a frame that the reader passes over. */
    private static byte[] written(List<byte[]> bodies, boolean compressed) {
        Recorder writer = new Recorder();
        EmbeddedChannel channel = new EmbeddedChannel(writer);
        for (byte[] body : bodies) {
            writer.send(Kind.REQUEST, 1, body, compressed);
            writer.send(Kind.REQUEST, -1, body, compressed);
        }
        channel.flushOutbound();
        ByteBuf all = Unpooled.wrappedBuffer(channel.outboundMessages().toArray(ByteBuf[]::new));
        byte[] bytes = ByteBufUtil.getBytes(all);
        all.release();
        return bytes;
    }

    private static Recorder read(byte[] bytes, int step) {
        Recorder reader = new Recorder();
        EmbeddedChannel channel = new EmbeddedChannel(reader);
        for (int at = 0; at < bytes.length && !reader.isEnded(); at += step) {
            channel.writeInbound(Unpooled.wrappedBuffer(bytes, at, Math.min(step, bytes.length - at)));
        }
        return reader;
    }

    @Property(seed = "1")
    void anyRequestForAFileIsRefusedOrAsksForABoundedPart(@ForAll @Size(FileRequest.BYTES) byte[] bytes) {
        try {
            FileRequest request = FileRequest.decode(bytes);
            assertThat(request.bytes()).isBetween(0, FileRequest.MOST_BYTES);
            assertThat(request.encode()).isEqualTo(bytes);
        } catch (IllegalArgumentException refusal) {
            assertThat(refusal).hasMessageContaining("no part");
        }
    }
}
