package dev.decant.store.host;

import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.BundleCalls;
import dev.decant.store.call.Handlers;
import dev.decant.store.port.Network;
import dev.decant.store.port.StoreLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The node's side of {@link BundleCalls}. It begins a bundle's requests one at a time, and serves clients in between. */
final class BundleDesk {

    private static final int MOST_OPEN = 4096;

    /** An answer that is ready waits so long for the others. A small table's step must not wait for a large one's. */
    private static final Duration LINGER = Duration.ofMillis(25);

    private final ProtocolLoop loop;
    private final StoreLimits limits;
    private final Network.Service node;
    private final Map<Long, Open> open = new HashMap<>();

    BundleDesk(ProtocolLoop loop, StoreLimits limits, Network.Service node) {
        this.loop = loop;
        this.limits = limits;
        this.node = node;
    }

    void serve(Handlers handlers) {
        handlers.on(BundleCalls.BUNDLE, (site, bundle) -> begin(bundle.requests()));
        handlers.on(BundleCalls.REST, (site, rest) -> {
            Open bundle = open.get(rest.ticket());
            if (bundle == null) {
                throw new Unavailable("it has started anew, or given the work up");
            }
            return bundle.next();
        });
    }

    private CompletableFuture<BundleCalls.Answers> begin(List<byte[]> requests) {
        if (requests.isEmpty() || requests.size() > BundleCalls.MOST_REQUESTS) {
            throw new Unavailable("a bundle has " + requests.size() + " requests");
        }
        if (open.size() >= MOST_OPEN) {
            throw new Unavailable("it has too much work for moves under way");
        }
        Open bundle = new Open(requests.size());
        open.put(bundle.ticket, bundle);
        for (int i = 0; i < requests.size(); i++) {
            int index = i;
            loop.whenFree(() ->
                    Async.detach(node.serve(requests.get(index)).thenAccept(answer -> bundle.add(index, answer))));
        }
        return bundle.next();
    }

    private final class Open {
        final long ticket = loop.random().nextLong() | 1;
        final List<BundleCalls.Answered> ready = new ArrayList<>();
        int unanswered;

        /** The call that waits for answers, unless it is done. */
        CompletableFuture<BundleCalls.Answers> asked = new CompletableFuture<>();

        Open(int requests) {
            unanswered = requests;
        }

        CompletableFuture<BundleCalls.Answers> next() {
            CompletableFuture<BundleCalls.Answers> call = new CompletableFuture<>();
            asked = call;
            if (unanswered == 0) {
                give(call);
            } else if (!ready.isEmpty()) {
                loop.after(LINGER, () -> give(call));
            }
            return call;
        }

        void add(int index, byte[] answer) {
            CompletableFuture<BundleCalls.Answers> call = asked;
            ready.add(new BundleCalls.Answered(index, answer));
            unanswered--;
            if (call.isDone()) {
                if (unanswered == 0) {
                    // The caller may have died since its last call.
                    loop.after(limits.callTimeout(), () -> open.remove(ticket));
                }
            } else if (unanswered == 0) {
                give(call);
            } else if (ready.size() == 1) {
                loop.after(LINGER, () -> give(call));
            }
        }

        void give(CompletableFuture<BundleCalls.Answers> call) {
            if (!call.isDone()) {
                List<BundleCalls.Answered> given = List.copyOf(ready);
                ready.clear();
                if (unanswered == 0) {
                    open.remove(ticket);
                }
                call.complete(new BundleCalls.Answers(given, unanswered == 0 ? 0 : ticket));
            }
        }
    }
}
