package dev.decant.mover.homes;

import dev.decant.protocol.catalog.Fact;
import dev.decant.protocol.level.FormatLevel;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.support.Async;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * An operator's word that a table keeps the home {@code any}, and so gets none from {@link FirstHomes}. No earlier release reads
 * these rows, so it can be given while the level is held.
 *
 * <p>It may race the mover that is about to give the table a home. Each writes its row and then reads the other's from every site,
 * so at least one sees the other. If both do, the table keeps {@code any}, as was asked, although the operator is told that it may not.
 */
public record KeptAny(Ports ports) {
    private static final MetadataPartition PARTITION = MetadataPartition.everywhere("kept-any");
    private static final String KEPT = "kept";
    private static final String TAKEN = "taken";

    /** In a cluster that began with homes, a table lacks one only if that was asked for. */
    public boolean isNeeded() {
        return ports.level().founded().code() < FormatLevel.V4.code();
    }

    /** For a creation, before its order. It needs no other site, and no mover takes a table that has no primary. */
    public CompletableFuture<Void> note(String table, int incarnation) {
        return isNeeded() ? write(prefixOf(table, incarnation) + KEPT) : Async.done();
    }

    /** True if no mover has given the table a home unasked, or ever will. */
    public CompletableFuture<Boolean> keep(String table, int incarnation) {
        return isNeeded() ? win(prefixOf(table, incarnation), KEPT, TAKEN) : CompletableFuture.completedFuture(true);
    }

    /** True if no operator has been told that the table keeps {@code any}, or ever will be. */
    CompletableFuture<Boolean> take(String table, int incarnation) {
        return win(prefixOf(table, incarnation), TAKEN, KEPT);
    }

    /** The first look keeps a plain loser from writing, which would make the winner's repeats lose too. */
    private CompletableFuture<Boolean> win(String prefix, String own, String rival) {
        return lacks(prefix, rival)
                .thenCompose(isFree -> !isFree
                        ? CompletableFuture.completedFuture(false)
                        : write(prefix + own).thenCompose(written -> lacks(prefix, rival)));
    }

    /** It reads both rows, so that every site has this side's too. */
    private CompletableFuture<Boolean> lacks(String prefix, String word) {
        return ports.metadata()
                .settle(PARTITION, prefix, 2)
                .thenApply(rows -> rows.stream().noneMatch(it -> it.key().equals(prefix + word)));
    }

    private CompletableFuture<Void> write(String key) {
        return ports.metadata().write(PARTITION, List.of(new MetadataRow(key, Fact.STAMP, new byte[0])));
    }

    private static String prefixOf(String table, int incarnation) {
        return table + " " + incarnation + " ";
    }
}
