package dev.decant.sim.nodes;

import dev.decant.protocol.port.Unavailable;
import dev.decant.sim.machine.Machine;
import dev.decant.sim.store.Backend;
import dev.decant.store.port.FileTransport;
import dev.decant.store.port.Image;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/** The files that nodes offer each other. A fetch fails unless its builder runs and both ends hear each other, and at times even then. */
public final class SimulatedFiles {
    private record Offer(Machine builder, Image image) {}

    private final Backend backend;
    private final Map<Long, Offer> offers = new HashMap<>();
    private BiConsumer<Machine, ByteBuffer> onFetch = (receiver, bytes) -> {};

    SimulatedFiles(Backend backend) {
        this.backend = backend;
    }

    /** It is shown the bytes that a receiver has fetched. It may change them, or fail the fetch by throwing. */
    public void intercept(BiConsumer<Machine, ByteBuffer> interceptor) {
        onFetch = interceptor;
    }

    /** How many files running nodes still keep. */
    public long offered() {
        return offers.values().stream().filter(it -> !it.builder.isCrashed()).count();
    }

    FileTransport endpoint(Machine own, SimulatedWorkers workers) {
        return new FileTransport() {
            @Override
            public void offer(long id, Image image) {
                offers.put(id, new Offer(own, image));
            }

            @Override
            public void withdraw(long id) {
                offers.remove(id).image.close();
            }

            @Override
            public Image offeredAt(String address, long id, long bytes) {
                return new Image() {
                    @Override
                    public long bytes() {
                        return bytes;
                    }

                    @Override
                    public void read(long at, ByteBuffer into) {
                        workers.expectOffTheLoop();
                        ByteBuffer fetched = into.slice();
                        reach(own, address, id).read(at, into);
                        onFetch.accept(own, fetched);
                    }
                };
            }
        };
    }

    private Image reach(Machine receiver, String address, long id) {
        Offer offer = offers.get(id);
        if (offer == null
                || offer.builder.isCrashed()
                || !offer.builder.toString().equals(address)) {
            throw new Unavailable("a file's builder no longer has it");
        }
        if (offer.builder.site() != receiver.site()) {
            throw new IllegalStateException(receiver + " fetches a file from another site");
        }
        boolean isHeard = offer.builder.isRunning()
                && offer.builder.link() == Machine.Link.UP
                && receiver.link() == Machine.Link.UP
                && !backend.random().chance(backend.faultRates().failures() / 2);
        if (!isHeard && !offer.builder.equals(receiver)) {
            throw new Unavailable("a file's builder has fallen silent");
        }
        return offer.image;
    }
}
