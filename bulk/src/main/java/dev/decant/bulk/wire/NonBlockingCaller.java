package dev.decant.bulk.wire;

import static dev.decant.bulk.wire.RpcConnection.FRAME_HEADER_BYTES;
import static dev.decant.bulk.wire.RpcConnection.NONCE_BYTES;

import dev.decant.bulk.wire.RpcConnection.End;
import dev.decant.bulk.wire.RpcConnection.Signal;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.port.WorkPriority;
import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The caller's end of one connection to an {@link RpcServer}, for an event loop, which brings the socket and the timeouts.
 * It makes one call at a time, and is of no more use once it has thrown.
 */
public final class NonBlockingCaller {
    private record Call(Method method, CompletableFuture<@Nullable Object> result) {}

    private final String secret;
    private final Consumer<ByteBuffer> out;
    private final byte[] mine = RpcConnection.nonce();
    private final CompletableFuture<Void> proved = new CompletableFuture<>();
    private final ReusableBuffer values = new ReusableBuffer();

    private byte @Nullable [] theirs;
    private @Nullable Call call;

    /** @param out sends bytes, and may keep the buffer */
    public NonBlockingCaller(RpcCredentials access, Consumer<ByteBuffer> out) {
        this.secret = access.secrets().get(0);
        this.out = out;
    }

    /** Done when both ends have proved the secret. No call may come before. */
    public CompletableFuture<Void> greet() {
        out.accept(ByteBuffer.wrap(mine));
        return proved;
    }

    public CompletableFuture<@Nullable Object> call(Method method, Object... arguments) {
        ReusableBuffer request = new ReusableBuffer();
        call = new Call(method, new CompletableFuture<>());
        try {
            frame(request, method.getName(), WorkPriority.MOVE.code());
            frame(request, arguments);
            out.accept(request.contents());
        } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException(e);
        }
        return call.result();
    }

    private void frame(ReusableBuffer request, Object... contents) throws ReflectiveOperationException {
        values.clear();
        for (Object value : contents) {
            RpcCodec.write(value, values);
        }
        request.room(FRAME_HEADER_BYTES + values.size())
                .putInt(values.size())
                .putInt(RpcConnection.checksum(values.contents()))
                .put(values.contents());
    }

    /** Takes the callee's next message from what has arrived, or nothing if that is not whole yet. */
    public void receive(ByteBuffer in) throws IOException, ReflectiveOperationException {
        if (proved.isDone()) {
            receiveAnswer(in);
        } else if (in.remaining() >= NONCE_BYTES) {
            byte[] given = new byte[NONCE_BYTES];
            in.get(given);
            if (theirs == null) {
                theirs = given;
                out.accept(ByteBuffer.wrap(RpcConnection.proof(secret, End.CALLER, theirs, mine)));
            } else {
                RpcConnection.identify(given, List.of(secret), End.CALLEE, mine, theirs);
                proved.complete(null);
            }
        }
    }

    private void receiveAnswer(ByteBuffer in) throws IOException, ReflectiveOperationException {
        Call answered = call;
        if (answered == null) {
            throw new IOException("an answer to no call");
        }
        ByteBuffer message = in.slice();
        Signal signal = Signal.of(message.get());
        if (signal == Signal.WORKING || signal == Signal.HELD) {
            in.get();
            return;
        }
        if (message.remaining() < FRAME_HEADER_BYTES) {
            return;
        }
        int size = RpcConnection.checkSize(message.getInt());
        int checksum = message.getInt();
        if (message.remaining() < size) {
            return;
        }
        ByteBuffer answer = message.slice().limit(size);
        RpcConnection.verify(answer.slice(), checksum);
        in.position(in.position() + message.position() + size);
        if (signal == Signal.DONE) {
            Object result = RpcCodec.read(answered.method().getGenericReturnType(), answer);
            call = null;
            answered.result().complete(result);
        } else {
            call = null;
            answered.result().completeExceptionally(new Unavailable("the storage node failed the call"));
        }
    }
}
