package dev.decant.store.call;

import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.store.format.Holder;
import dev.decant.store.format.NodeRef;
import dev.decant.store.port.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The caller's side of {@link BundleCalls}. The moves of a batch come to a step together, so their calls of one kind to one node
 * travel together. A call waits for the {@link Gathering}, and one that is then alone goes as it is.
 */
public final class Bundles {

    /** A larger request gains nothing from company. */
    private static final int MOST_BYTES_EACH = 16 << 10;

    private record Route(NodeRef to, int code, Network.Lane lane, Duration timeout) {}

    private static final class Part {
        final byte[] request;
        final CompletableFuture<byte[]> answer = new CompletableFuture<>();

        Part(byte[] request) {
            this.request = request;
        }
    }

    private final ProtocolLoop loop;
    private final Gathering gathering;
    private final Peers peers;
    private final Map<Route, List<Part>> open = new HashMap<>();

    public Bundles(ProtocolLoop loop, Gathering gathering, Peers peers) {
        this.gathering = gathering;
        this.loop = loop;
        this.peers = peers;
    }

    /** As {@link Peers#call}, for a replica of the caller's own site. */
    public <Q extends Record, A extends Record> CompletableFuture<Answer<A>> call(
            Holder to, Call<Q, A> call, Q request, Duration timeout) {
        Route route = new Route(to.node(), call.code(), call.lane(), timeout);
        return peers.callBy(
                to,
                call,
                request,
                bytes -> bytes.length > MOST_BYTES_EACH ? sendAlone(route, bytes) : add(route, bytes));
    }

    private CompletableFuture<byte[]> sendAlone(Route route, byte[] request) {
        return peers.carry(route.to, route.lane, request, route.timeout);
    }

    private CompletableFuture<byte[]> add(Route route, byte[] request) {
        List<Part> parts = open.get(route);
        if (parts == null || parts.size() == BundleCalls.MOST_REQUESTS) {
            parts = begin(route);
        }
        Part part = new Part(request);
        parts.add(part);
        return part.answer;
    }

    private List<Part> begin(Route route) {
        List<Part> parts = new ArrayList<>();
        open.put(route, parts);
        gathering.execute(() -> {
            open.remove(route, parts);
            Async.whenEnded(Async.call(() -> send(route, parts)), (sent, failure) -> {
                if (failure != null) {
                    // It comes after the answers that have arrived, so it only fails the others.
                    loop.whenFree(
                            () -> parts.forEach(it -> it.answer.completeExceptionally(withoutName(route, failure))));
                }
            });
        });
        return parts;
    }

    /** {@link Peers} names the node in each request's failure, and has already done so in that of the bundle. */
    private static Throwable withoutName(Route route, Throwable failure) {
        Throwable cause = Async.cause(failure);
        String name = "node " + route.to.name() + ": ";
        String why = String.valueOf(cause.getMessage());
        return why.startsWith(name) ? new Unavailable(why.substring(name.length()), cause) : cause;
    }

    private CompletableFuture<?> send(Route route, List<Part> parts) {
        if (parts.size() == 1) {
            return sendAlone(route, parts.get(0).request).thenApply(parts.get(0).answer::complete);
        }
        BundleCalls.Bundle bundle =
                new BundleCalls.Bundle(parts.stream().map(it -> it.request).toList());
        long deadline = loop.nanos() + route.timeout.toNanos();
        return peers.call(route.to, BundleCalls.BUNDLE.in(route.lane), bundle, route.timeout)
                .thenCompose(first -> handOut(route, parts, first, deadline));
    }

    private CompletableFuture<Void> handOut(Route route, List<Part> parts, BundleCalls.Answers some, long deadline) {
        for (BundleCalls.Answered one : some.answers()) {
            // One at a time, as each sets off the next work of its move.
            loop.whenFree(() -> parts.get(one.index()).answer.complete(one.answer()));
        }
        if (some.ticket() == 0) {
            return Async.done();
        }
        long left = deadline - loop.nanos();
        if (left <= 0) {
            throw new Unavailable("timed out");
        }
        return peers.call(
                        route.to,
                        BundleCalls.REST.in(route.lane),
                        new BundleCalls.Rest(some.ticket()),
                        Duration.ofNanos(left))
                .thenCompose(more -> handOut(route, parts, more, deadline));
    }
}
