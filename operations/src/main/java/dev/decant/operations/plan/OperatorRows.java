package dev.decant.operations.plan;

import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A partition whose rows operators replace, from any site. */
record OperatorRows(Ports ports, MetadataPartition partition) {
    CompletableFuture<Optional<MetadataRow>> here(String key) {
        return MetadataReads.line(ports, partition, key);
    }

    CompletableFuture<Optional<MetadataRow>> inAnySite(String key) {
        return MetadataReads.line((from, limit) -> ports.metadata().settle(partition, from, limit), key);
    }

    /** As any site has it. In a cut, which may be when an operator needs it most, as this one has. */
    CompletableFuture<Optional<MetadataRow>> inReach(String key) {
        return inAnySite(key)
                .exceptionallyCompose(failure -> Async.cause(failure) instanceof Unavailable
                        ? here(key)
                        : CompletableFuture.failedFuture(failure));
    }

    /** The new row outranks the one before, whatever the clocks show. Of two on either side of a cut, the later clock wins. */
    CompletableFuture<MetadataRow> replace(String key, Optional<MetadataRow> before, byte[] value) {
        MetadataRow row = new MetadataRow(
                key,
                Math.max(
                        before.map(MetadataRow::stamp).orElse(0L) + 1,
                        ports.loop().wallMicros()),
                value);
        return ports.metadata().write(partition, List.of(row)).thenApply(written -> row);
    }
}
