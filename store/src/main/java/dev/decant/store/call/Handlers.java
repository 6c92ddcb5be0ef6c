package dev.decant.store.call;

import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.store.format.Tagged;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The calls that one replica, or a node itself, answers. The node decodes them, and adds the voice to each answer. */
public final class Handlers {
    /** It refuses by throwing {@link Unavailable}, or failing with it. */
    public interface Handler<Q, A> {
        CompletableFuture<A> handle(String callersSite, Q request);
    }

    public record Bound<Q extends Record, A extends Record>(Call<Q, A> call, Handler<Q, A> handler) {
        public CompletableFuture<A> handle(String callersSite, ByteBuffer request) {
            return Async.call(() -> handler.handle(callersSite, Tagged.decode(call.request(), request)));
        }
    }

    private final Map<Integer, Bound<?, ?>> byCode = new HashMap<>();

    public <Q extends Record, A extends Record> void on(Call<Q, A> call, Handler<Q, A> handler) {
        if (byCode.put(call.code(), new Bound<>(call, handler)) != null) {
            throw new IllegalStateException("two calls have the code " + call.code());
        }
    }

    /** For large answers, which the handler encodes beside the loop. */
    public <Q extends Record> void onEncoded(Call<Q, ?> call, Handler<Q, Tagged.Encoded> handler) {
        on(
                new Call<>(call.code(), call.name(), call.callee(), call.lane(), call.request(), Tagged.Encoded.class),
                handler);
    }

    public Bound<?, ?> find(int code) {
        Bound<?, ?> bound = byCode.get(code);
        if (bound == null) {
            throw new Unavailable("its release has no call " + code);
        }
        return bound;
    }
}
