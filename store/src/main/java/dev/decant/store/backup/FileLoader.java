package dev.decant.store.backup;

import dev.decant.protocol.port.WorkPriority;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.support.Async;
import dev.decant.store.backup.BackupCalls.LoadFile;
import dev.decant.store.backup.BackupCalls.Recount;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.port.DamagedObject;
import dev.decant.store.port.Digests;
import dev.decant.store.port.NodePorts;
import dev.decant.store.transfer.Errands;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * One {@link BackupCalls#LOAD_FILE}. The rows go in as ordinary writes, which replicas merge and log. So a chain's files may be loaded in
 * any order and any number of times, and the other sites get the rows as they get any.
 */
record FileLoader(NodePorts ports, StoreClient store, LoadFile load, BooleanSupplier wanted) {
    /** Clients' writes share a replica's sync with these, and should not wait for much. */
    private static final int BYTES_IN_A_WRITE = 256 << 10;

    /** Gives what is wrong with the object, or nothing. */
    CompletableFuture<String> run() {
        Errands.requireWanted(wanted);
        String name = load.folder() + load.file().name();
        WorkPriority priority = WorkPriority.MOVE.forBytes(load.file().bytes());
        // One byte more shows an object that has grown.
        return ports.buckets()
                .named(load.bucket())
                .get(name, 0, load.file().bytes() + 1)
                .thenCompose(got -> ports.workers().paced(priority, () -> ByteBuffer.wrap(Digests.check(name, got))))
                .thenCompose(in -> Async.repeatWhile(
                        () -> in.hasRemaining() && !load.targets().isEmpty(), () -> {
                            Errands.requireWanted(wanted);
                            return ports.workers()
                                    .paced(priority, () -> read(name, in))
                                    .thenCompose(this::write);
                        }))
                .thenApply(loaded -> "")
                .exceptionallyCompose(failure -> Async.cause(failure) instanceof DamagedObject damage
                        ? CompletableFuture.completedFuture(String.valueOf(damage.getMessage()))
                        : CompletableFuture.failedFuture(failure));
    }

    private List<Row> read(String name, ByteBuffer in) {
        List<Row> rows = new ArrayList<>();
        for (long bytes = 0;
                in.hasRemaining()
                        && bytes < BYTES_IN_A_WRITE
                        && rows.size() < store.limits().keysAtOnce(); ) {
            for (Row row : RowFile.readBlock(name, in, ports.buckets().compressor())) {
                rows.add(row.until(Recount.apply(load.recounts(), row.deadline())));
                bytes += row.bytes();
            }
        }
        return rows;
    }

    private CompletableFuture<?> write(List<Row> rows) {
        return Async.map(load.targets(), target -> store.rows().write(target.storage(), rows, true));
    }
}
