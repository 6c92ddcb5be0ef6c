package dev.decant.store.replica;

import dev.decant.protocol.port.FillStage;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.port.WorkPriority;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.support.Async;
import dev.decant.store.format.Shard;
import dev.decant.store.port.StoreLimits;
import dev.decant.store.replica.LocalReplica.Piece;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Takes the rows of fills. Calls that come while a file is being built are gathered, so that small tables share the next. */
final class Loader {
    private record Request(List<Piece> pieces, long bytes, CompletableFuture<Void> done) {}

    /** Each pace has its own, as what is urgent must not wait for a hold to end. */
    private static final class Line {
        final Queue<Request> waiting = new ArrayDeque<>();
        long bytes;
        int running;
    }

    private final Core core;
    private final LoadPace workers;
    private final Map<Optional<WorkPriority>, Line> lines = new LinkedHashMap<>();
    private final List<Rivals> watching = new ArrayList<>();
    private final FillsUnderWay fills;
    private final SharedIngests ingests;

    Loader(Core core) {
        this.core = core;
        this.ingests = new SharedIngests(core);
        this.fills = new FillsUnderWay(core.loop());
        this.workers = new LoadPace(core.workers());
    }

    /** The rows have their room in the node until the load has ended. */
    private <T> CompletableFuture<T> withRoom(
            long bytes, Optional<WorkPriority> pace, Supplier<CompletableFuture<T>> load) {
        core.disk().requireOpen();
        core.reserve().requireRoom();
        RowRoom.Share share = core.room().shareForLoads(pace);
        if (!share.growTo(bytes)) {
            share.close();
            throw new Unavailable("too many rows of fills wait for its node's disk");
        }
        return Async.call(load).whenComplete((loaded, failure) -> share.close());
    }

    CompletableFuture<List<Row>> load(Shard shard, Parcel parcel, Optional<WorkPriority> pace, Runnable onIngested) {
        return withRoom(parcel.heapBytes(), pace, () -> {
                    fills.hasLoaded(shard);
                    return new ParcelLoad(core, workers, ingests, watching, shard, parcel, pace).run(onIngested);
                })
                .thenCompose(left -> (left.isEmpty() ? Async.done() : load(List.of(new Piece(shard, left)), pace))
                        .thenApply(merged -> left));
    }

    CompletableFuture<Void> load(List<Piece> pieces, Optional<WorkPriority> pace) {
        long bytes = pieces.stream().mapToLong(it -> Rows.weight(it.rows())).sum();
        return withRoom(bytes, pace, () -> core.pieceIn(FillStage.MERGING).during(() -> enqueue(pieces, bytes, pace)));
    }

    private CompletableFuture<Void> enqueue(List<Piece> pieces, long bytes, Optional<WorkPriority> pace) {
        for (Piece piece : pieces) {
            Rows.requireWithin(piece.shard(), piece.rows());
            fills.hasLoaded(piece.shard());
        }
        Line line = lines.computeIfAbsent(pace, it -> new Line());
        Request request = new Request(pieces, bytes, new CompletableFuture<>());
        line.waiting.add(request);
        line.bytes += bytes;
        start(line, pace);
        return request.done;
    }

    <T> CompletableFuture<T> at(Optional<WorkPriority> pace, Supplier<T> work) {
        return workers.at(pace, work);
    }

    void hurryUntil(CompletableFuture<?> end) {
        workers.hurryUntil(end);
    }

    FillsUnderWay fills() {
        return fills;
    }

    private void start(Line line, Optional<WorkPriority> pace) {
        StoreLimits limits = core.limits();
        while (!line.waiting.isEmpty()
                && (line.running == 0
                        || (line.running < limits.filesAtOnce() && line.bytes >= limits.gatheredBytes() / 2))) {
            List<Request> gathered = new ArrayList<>();
            long bytes = 0;
            while (!line.waiting.isEmpty() && bytes < limits.gatheredBytes()) {
                bytes += line.waiting.element().bytes;
                gathered.add(line.waiting.remove());
            }
            line.bytes -= bytes;
            line.running++;
            List<Piece> pieces =
                    gathered.stream().flatMap(it -> it.pieces.stream()).toList();
            CompletableFuture<Void> loaded = Async.call(() -> new Load(core, workers, watching, pieces, pace).run());
            gathered.forEach(it -> Futures.relay(loaded, it.done));
            Async.whenEnded(loaded, (ignored, failure) -> {
                line.running--;
                start(line, pace);
            });
        }
    }
}
