package dev.decant.server;

import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.row.Coded;
import dev.decant.protocol.support.RecordCodec;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** How far {@code decant upgrade} has come. A cluster that it has never touched counts as {@link #DONE}. The greatest code wins. */
public enum UpgradeStage implements Coded {
    /** The cluster is founded, and its catalog may be half there. Nothing may be served from it. */
    BEGUN(1),
    /** Servers may start, and use both stores. They take no operator's command, so that no view changes. */
    CONVERTED(2),
    /** The earlier release is being shut out. There is no way back. */
    SHUTTING_OUT(3),
    /** No server uses the old rings alone, and the catalog is whole. Movers may start, and copy each storage. */
    COPYING(4),
    /** Nothing needs the old rings. */
    DONE(5),
    /** An operator has gone back to the earlier release. This cluster will never serve. */
    ABANDONED(6);

    private static final MetadataPartition PARTITION = MetadataPartition.everywhere("upgrade");
    private static final String KEY = "stage";

    private final int code;

    UpgradeStage(int code) {
        this.code = code;
    }

    @Override
    public int code() {
        return code;
    }

    public boolean hasReached(UpgradeStage other) {
        return this != ABANDONED && code >= other.code;
    }

    /** As this site's quorum has it. */
    public static CompletableFuture<Optional<UpgradeStage>> read(MetadataStore metadata) {
        return of(metadata.read(PARTITION, KEY, 1));
    }

    /** As any site's quorum has it. Afterwards all have it. */
    public static CompletableFuture<Optional<UpgradeStage>> settle(MetadataStore metadata) {
        return of(metadata.settle(PARTITION, KEY, 1));
    }

    public CompletableFuture<Void> record(MetadataStore metadata) {
        return metadata.write(PARTITION, List.of(rowOf(this)));
    }

    private static MetadataRow rowOf(UpgradeStage stage) {
        return new MetadataRow(KEY, stage.code, RecordCodec.out().code(stage).seal());
    }

    private static CompletableFuture<Optional<UpgradeStage>> of(CompletableFuture<List<MetadataRow>> read) {
        return read.thenApply(rows ->
                rows.stream().findFirst().map(row -> RecordCodec.read(row.value(), in -> in.code(UpgradeStage.class))));
    }
}
