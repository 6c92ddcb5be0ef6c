package dev.decant.mover.pacing;

import dev.decant.protocol.documents.RequestListener;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.support.RecordCodec;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** Times a server's requests in laps of about a heartbeat, so that movers can tell when they are in the way. */
public final class RequestTimer implements RequestListener {
    public record LatencySample(LatencyHistogram reads, LatencyHistogram writes) {
        public static LatencySample empty() {
            return new LatencySample(new LatencyHistogram(), new LatencyHistogram());
        }

        public static LatencySample fromBytes(byte[] bytes) {
            return RecordCodec.read(
                    bytes, in -> new LatencySample(LatencyHistogram.read(in), LatencyHistogram.read(in)));
        }

        public byte[] toBytes() {
            RecordCodec.Out out = RecordCodec.out();
            reads.write(out);
            writes.write(out);
            return out.seal();
        }

        public void add(LatencySample other) {
            reads.add(other.reads);
            writes.add(other.writes);
        }
    }

    private final ProtocolLoop loop;
    private final Consumer<String> usage;
    private LatencySample finished = LatencySample.empty();
    private LatencySample running = LatencySample.empty();
    private long runningSince;

    /** @param usage is told of each use of a table */
    public RequestTimer(ProtocolLoop loop, Consumer<String> usage) {
        this.loop = loop;
        this.usage = usage;
        this.runningSince = loop.nanos();
    }

    @Override
    public void readBegan(CompletableFuture<?> read) {
        time(LatencySample::reads, read);
    }

    @Override
    public void writeBegan(CompletableFuture<?> write) {
        time(LatencySample::writes, write);
    }

    @Override
    public void used(String table) {
        usage.accept(table);
    }

    /** Times a request that has just begun, whether it succeeds or not. */
    private void time(Function<LatencySample, LatencyHistogram> kind, CompletableFuture<?> request) {
        long began = loop.nanos();
        request.whenComplete((answer, failure) -> kind.apply(running).record(loop.nanos() - began));
    }

    public LatencySample latest(Duration sample) {
        if (loop.nanos() - runningSince >= sample.toNanos()) {
            finished = running;
            running = LatencySample.empty();
            runningSince = loop.nanos();
        }
        return finished;
    }
}
