package dev.decant.operations.backup;

import dev.decant.mover.config.Settings;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The backups whose points no retired site needs. Two sides that retire each other become two clusters with the same points, and neither
 * can tell that from the other's death. So after a retirement, a backup that is older than that is pruned only on an operator's word.
 */
record SoleKeepers(Ports ports, Settings settings) {
    private static final MetadataPartition PARTITION = MetadataPartition.everywhere("backups-kept-alone");

    /** Also those whose retirement is under way, as a read of every site may do without them already. */
    private CompletableFuture<List<String>> leaving() {
        return settings.siteRegistry()
                .refresh()
                .thenApply(read -> settings.siteRegistry().facts().leaving().stream()
                        .sorted()
                        .toList());
    }

    /** It names the sites, so that it says nothing to one of those that may still hear it. */
    private static String keyOf(String backup, List<String> leaving) {
        return backup + " " + String.join(" ", leaving);
    }

    CompletableFuture<Void> record(List<String> backups) {
        return leaving()
                .thenCompose(leaving -> leaving.isEmpty() || backups.isEmpty()
                        ? Async.done()
                        : ports.metadata()
                                .write(
                                        PARTITION,
                                        backups.stream()
                                                .map(it -> new MetadataRow(keyOf(it, leaving), 1, new byte[0]))
                                                .toList()));
    }

    CompletableFuture<Void> require(BackupSchedule backup) {
        return leaving()
                .thenCompose(leaving -> leaving.isEmpty()
                        ? Async.done()
                        : MetadataReads.line(ports, PARTITION, keyOf(backup.name(), leaving))
                                .thenAccept(row -> {
                                    if (row.isEmpty()) {
                                        throw new Unavailable(
                                                "the retired %s may go on as a cluster that needs these points. If not, run: decant bucket claim %s"
                                                        .formatted(String.join(" and ", leaving), backup.bucket()));
                                    }
                                }));
    }
}
