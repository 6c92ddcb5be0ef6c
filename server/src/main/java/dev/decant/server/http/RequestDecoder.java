package dev.decant.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.util.AsciiString;
import java.util.List;

/**
 * Decodes no further ahead than its connection asks, and tells it how much heap a request's head takes. Decoded, a few
 * bytes become a hundred, and all of this happens before anybody has shown a token.
 */
final class RequestDecoder extends HttpRequestDecoder {
    /** The most that is read from a socket at once, and so the most that waits here, unless a write reads ahead. */
    static final int READ_BYTES = 16 << 10;

    private static final int LINE_BYTES = 8 << 10;
    private static final int HEADER_BYTES = 8 << 10;
    private static final int MOST_FIELDS = 100;
    private static final int HEAP_PER_FIELD = 128;

    /** The parser's buffer, the text, and a path's copies. */
    private static final int HEAP_PER_BYTE = 4;

    private final ClientConnection connection;

    @SuppressWarnings("NullAway.Init") // Netty hands it over before any byte
    private ChannelHandlerContext context;

    private boolean decoding;
    private int fields;
    private int headBytes;

    RequestDecoder(ClientConnection connection) {
        super(new HttpDecoderConfig()
                .setMaxInitialLineLength(LINE_BYTES)
                .setMaxHeaderSize(HEADER_BYTES)
                .setMaxChunkSize(READ_BYTES));
        this.connection = connection;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext added) {
        context = added;
    }

    int waitingBytes() {
        return actualReadableBytes();
    }

    /** Goes on with the bytes that have waited. */
    void resume() {
        if (!decoding && actualReadableBytes() > 0) {
            channelRead(context, Unpooled.EMPTY_BUFFER);
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext current, Object bytes) {
        decoding = true;
        try {
            super.channelRead(current, bytes);
        } catch (Exception e) {
            current.fireExceptionCaught(e);
        } finally {
            decoding = false;
        }
    }

    /** Netty would read on whenever nothing was decoded. */
    @Override
    public void channelReadComplete(ChannelHandlerContext current) {
        discardSomeReadBytes();
    }

    @Override
    protected void decode(ChannelHandlerContext current, ByteBuf in, List<Object> out) throws Exception {
        if (!connection.wantsInput()) {
            return;
        }
        int before = in.readableBytes();
        super.decode(current, in, out);

        int notBody = before - in.readableBytes();
        for (Object decoded : out) {
            notBody -= decoded instanceof HttpContent piece ? piece.content().readableBytes() : 0;
        }
        headBytes = Math.min(LINE_BYTES + HEADER_BYTES, headBytes + notBody);
        connection.headTakes(headBytes * HEAP_PER_BYTE + fields * HEAP_PER_FIELD);
    }

    @Override
    protected HttpMessage createMessage(String[] initialLine) throws Exception {
        fields = 0;
        headBytes = 0;
        return super.createMessage(initialLine);
    }

    /** Netty would drop the length, by which a proxy may have gone. */
    @Override
    protected void handleTransferEncodingChunkedWithContentLength(HttpMessage message) {
        throw new IllegalArgumentException("both a length and chunks");
    }

    @Override
    protected AsciiString splitHeaderName(byte[] line, int start, int length) {
        if (++fields > MOST_FIELDS) {
            throw new TooLongHttpHeaderException();
        }
        return super.splitHeaderName(line, start, length);
    }
}
