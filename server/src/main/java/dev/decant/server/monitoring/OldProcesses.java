package dev.decant.server.monitoring;

import dev.decant.protocol.ProcessIdentity;
import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.protocol.support.RecordCodec;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * By site, the servers and movers that still run 8daf97dd. They refuse a table that has a fact of a kind that they do not
 * know, so none is written while they run. No right answer rests on this, only that tables stay served.
 */
record OldProcesses(Ports ports, ProcessIdentity process) {
    private static final MetadataPartition PARTITION = MetadataPartition.everywhere("old-processes");

    /** Again and again, as a write may miss a site. */
    CompletableFuture<Void> publish(List<String> names) {
        return MetadataReads.line(ports, PARTITION, process.site()).thenCompose(last -> {
            long stamp = last.map(MetadataRow::stamp).orElse(0L) + 1;
            return ports.metadata().write(PARTITION, List.of(new MetadataRow(process.site(), stamp, encode(names))));
        });
    }

    /** @param sites those whose movers have reported. One that has published no list has only old movers */
    CompletableFuture<Void> requireNoneIn(Collection<String> sites) {
        return MetadataReads.all(ports, PARTITION, process.limits().partitionPageLines())
                .thenAccept(rows -> {
                    for (String site : sites) {
                        List<String> old = rows.stream()
                                .filter(row -> row.key().equals(site))
                                .findFirst()
                                .map(row -> RecordCodec.read(row.value(), in -> in.list(RecordCodec.In::text)))
                                .orElse(List.of("a mover"));
                        if (!old.isEmpty()) {
                            throw new RequestRefused(
                                    RequestRefused.Kind.CONFLICT,
                                    "upgrade-in-progress",
                                    ("%s in %s still runs the last release, which cannot read this one's pauses and"
                                                    + " resumes; finish the upgrade first")
                                            .formatted(old.get(0), site));
                        }
                    }
                });
    }

    private static byte[] encode(List<String> names) {
        return RecordCodec.out().list(names, RecordCodec.Out::text).seal();
    }
}
