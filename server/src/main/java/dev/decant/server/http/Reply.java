package dev.decant.server.http;

import dev.decant.server.json.Json;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;

/** One answer, to be sent once. Its body lies on the heap, so one that is never sent needs no release. */
public record Reply(int status, HttpHeaders headers, ByteBuf body) {
    private static final HttpHeadersFactory HEADERS =
            DefaultHttpHeadersFactory.headersFactory().withNameValidation(false);

    public static Reply of(int status, CharSequence contentType, byte[] body) {
        return of(status, contentType, Unpooled.wrappedBuffer(body));
    }

    private static Reply of(int status, CharSequence contentType, ByteBuf body) {
        return new Reply(status, HEADERS.newHeaders().add(HttpHeaderNames.CONTENT_TYPE, contentType), body);
    }

    public static Reply json(int status, Object value) {
        return of(status, HttpHeaderValues.APPLICATION_JSON, Json.write(value));
    }

    /** A 200 whose body is JSON already. */
    public static Reply ok(ByteBuf json) {
        return of(200, HttpHeaderValues.APPLICATION_JSON, json);
    }

    public static Reply notModified() {
        return new Reply(304, HEADERS.newHeaders(), Unpooled.EMPTY_BUFFER);
    }

    public Reply with(CharSequence header, CharSequence value) {
        headers.add(header, value);
        return this;
    }
}
