package dev.decant.store.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.decant.protocol.port.Event;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.support.Async;
import dev.decant.store.format.Shard;
import dev.decant.store.replica.ReplicaSnapshot;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Writes documents to the node's folder {@code doubted/}, for an operator. A repeat makes the same files. */
record DoubtedFolder(Workbench bench) {
    static List<Row> documentsAmong(List<Row> rows) {
        return rows.stream()
                .filter(it -> it.isIntact() && it.isWritten() && !it.head().deleted())
                .toList();
    }

    CompletableFuture<Void> saveAll(ReplicaSnapshot snapshot, TransferCalls.Carry purge, BooleanSupplier wanted) {
        Shard shard = purge.from();
        KeySpan[] rest = {KeySpan.of(shard.range())};
        return Async.repeatWhile(() -> !rest[0].isEmpty(), () -> {
            Errands.requireWanted(wanted);
            return bench.work(
                            Optional.of(purge.priority()),
                            () -> Pages.page(
                                    snapshot, shard, rest[0], bench.limits().pageBytes()))
                    .thenCompose(page -> {
                        rest[0] = rest[0].beyond(page.end());
                        return save("", shard.storage(), documentsAmong(page.rows()));
                    });
        });
    }

    CompletableFuture<Void> save(String subject, String storage, List<Row> documents) {
        return documents.isEmpty()
                ? Async.done()
                : Async.forEach(documents, 1, row -> {
                            byte[] content =
                                    (row.key().text() + "\n" + UTF_8.decode(row.document()) + "\n").getBytes(UTF_8);
                            return bench.ports()
                                    .disks()
                                    .keepDoubted(
                                            storage + "-" + HexFormat.of().toHexDigits(Key.digest(content)), content);
                        })
                        .thenRun(() -> bench.ports()
                                .events()
                                .record(
                                        Event.DOUBTED_ROWS_KEPT,
                                        subject,
                                        "%s: %d documents of storage %s are kept in doubted/"
                                                .formatted(bench.run().self(), documents.size(), storage)));
    }
}
