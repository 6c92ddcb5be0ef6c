package dev.decant.wire;

import dev.decant.protocol.port.Unavailable;
import dev.decant.store.port.Network;
import dev.decant.wire.process.NettyLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Makes calls over one connection for each node and lane. Its futures complete on the loop. */
public final class WireNetwork implements Network, AutoCloseable {
    private final NettyLoop loop;
    private final Dialer dialer;
    private final SendBudget budget;
    private final Map<Dialer.Target, NodeLink> links = new HashMap<>();
    private boolean isClosed;

    /** @throws IllegalArgumentException if the credentials' files cannot be used */
    public WireNetwork(NettyLoop loop, WireCredentials credentials) {
        this(loop, credentials, Math.max(2L * MOST_BYTES, Runtime.getRuntime().maxMemory() / 4));
    }

    WireNetwork(NettyLoop loop, WireCredentials credentials, long queuedBytes) {
        this.loop = loop;
        this.dialer = new Dialer(loop.netty(), credentials);
        this.budget = new SendBudget(queuedBytes);
    }

    @Override
    public CompletableFuture<byte[]> call(String address, boolean isFar, Lane lane, byte[] request, Duration timeout) {
        if (!loop.netty().inEventLoop()) {
            throw new IllegalStateException("calls are made on the loop");
        }
        CompletableFuture<byte[]> answer = new CompletableFuture<>();
        try {
            if (isClosed) {
                throw new Unavailable("this process is stopping");
            }
            if (request.length > MOST_BYTES) {
                throw new Unavailable("a request has " + request.length + " bytes, and the most is " + MOST_BYTES);
            }
            links.computeIfAbsent(
                            target(address, isFar, lane),
                            target -> new NodeLink(loop, dialer, budget, target, () -> links.remove(target)))
                    .call(request, timeout, answer);
        } catch (Unavailable refusal) {
            loop.execute(() -> answer.completeExceptionally(refusal));
        }
        return answer;
    }

    @Override
    public boolean isCongested(String address, boolean isFar, Lane lane) {
        NodeLink link = links.get(target(address, isFar, lane));
        return link != null && link.isCongested();
    }

    private static Dialer.Target target(String address, boolean isFar, Lane lane) {
        return new Dialer.Target(address, lane, isFar && lane == Lane.STREAM);
    }

    /** Fails the calls that are under way. Any thread may ask. */
    @Override
    public void close() {
        loop.execute(() -> {
            isClosed = true;
            List.copyOf(links.values()).forEach(link -> link.close("this process is stopping"));
        });
    }
}
