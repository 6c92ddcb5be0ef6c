package dev.decant.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.decant.store.port.Image;
import dev.decant.wire.FrameHead.Kind;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.DefaultFileRegion;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.IdleStateEvent;
import java.util.Optional;

/** The builder's end of a connection over which a member fetches files, one part at a time. It runs on the thread for files. */
final class FileSocket extends FramedSocket {
    private final WireFiles files;
    private boolean isAnswering;

    FileSocket(WireFiles files) {
        this.files = files;
    }

    @Override
    boolean admits(FrameHead next) {
        if (isAnswering
                || next.kind() != Kind.REQUEST
                || next.sentBytes() != FileRequest.BYTES
                || next.plainBytes() != FileRequest.BYTES) {
            throw new IllegalArgumentException("a caller did not ask for one part of a file at a time");
        }
        return true;
    }

    @Override
    void onFrame(FrameHead whole, byte[] plain) {
        FileRequest request = FileRequest.decode(plain);
        Optional<Image> image = files.offered(request.id()).filter(it -> request.at() <= it.bytes() - request.bytes());
        isAnswering = true;
        if (image.isEmpty()) {
            send(Kind.FAILURE, whole.id(), WireFiles.GONE.getBytes(UTF_8), false)
                    .addListener(sent -> isAnswering = false);
            return;
        }
        send(Kind.ANSWER, whole.id(), EMPTY, false);
        channel().write(partOf(image.get(), request)).addListener(sent -> {
            isAnswering = false;
            files.chargeOwnThread();
            if (!sent.isSuccess()) {
                end(sent.cause());
            }
        });
    }

    /** Without TLS the kernel sends the file's own pages, and nothing is copied. */
    private Object partOf(Image image, FileRequest request) {
        if (image instanceof WireFiles.InFile file && channel().pipeline().get(SslHandler.class) == null) {
            return new DefaultFileRegion(file.channel(), request.at(), request.bytes()) {
                /** The file stays open for its other parts. */
                @Override
                protected void deallocate() {}
            };
        }
        ByteBuf part = channel().alloc().directBuffer(request.bytes());
        try {
            image.read(request.at(), part.nioBuffer(0, request.bytes()));
            return part.writerIndex(request.bytes()).retain();
        } finally {
            part.release();
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext ctx, Object event) {
        if (event instanceof IdleStateEvent) {
            end("it has long asked for nothing");
        }
    }

    @Override
    void onHeard() {}

    @Override
    void onEnd(String why) {}
}
