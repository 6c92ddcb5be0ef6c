package dev.decant.server;

import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.row.Coded;
import dev.decant.protocol.support.RecordCodec;
import java.util.concurrent.CompletableFuture;

/** How far {@code decant upgrade} of release 0.6.0 or earlier has brought a cluster from Cassandra. This release only reads it. */
enum UpgradeStage implements Coded {
    BEGUN(1),
    CONVERTED(2),
    SHUTTING_OUT(3),
    COPYING(4),
    /** Nothing needs Cassandra any more. A cluster that was never on Cassandra has no stage, and counts as done. */
    DONE(5),
    /** An operator has gone back to Cassandra. This cluster will never serve. */
    ABANDONED(6);

    private final int code;

    UpgradeStage(int code) {
        this.code = code;
    }

    @Override
    public int code() {
        return code;
    }

    /** As this site's quorum has it. */
    static CompletableFuture<UpgradeStage> read(MetadataStore metadata) {
        return metadata.read(MetadataPartition.everywhere("upgrade"), "stage", 1)
                .thenApply(rows -> rows.isEmpty()
                        ? DONE
                        : RecordCodec.read(rows.get(0).value(), in -> in.code(UpgradeStage.class)));
    }

    /** This release cannot read Cassandra, so it would take a table that is still there for an empty one. */
    void requireDone() {
        Config.require(
                this != ABANDONED,
                "the upgrade of this cluster from Cassandra was abandoned: run the earlier release, and empty the new nodes");
        Config.require(this == DONE, "the upgrade of this cluster from Cassandra has not ended. " + Config.BY_WAY_OF);
    }
}
