package dev.decant.protocol.documents;

import dev.decant.protocol.catalog.RoundUse;
import dev.decant.protocol.catalog.TableFacts;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.catalog.TableView;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Version;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Tables' views, for work that must know at several points whether its view still stands. */
public interface TableViews {
    /** @param stands true only if no move can yet have relied on this process using another view */
    record Held(TableView view, Supplier<CompletableFuture<Boolean>> stands) {}

    /** It fails as a request for a document of that table would. */
    CompletableFuture<Held> hold(TableRef table);

    /** The same for a patch. The view does not bar it for a revert that had ended in this site's catalog before the call. */
    default CompletableFuture<Held> holdToPatch(TableRef table) {
        return hold(table);
    }

    /**
     * The same for a write with a condition. It also fails where this site surely has nothing to say to that.
     *
     * @param isReserved whether it may have other tries, which must all get the answer of one ruling
     */
    default CompletableFuture<Held> holdToDecide(TableRef table, boolean isReserved) {
        return hold(table);
    }

    /** What to answer in place of deciding a condition by rows that have just been read under that view. Empty if this site may decide. */
    default CompletableFuture<Optional<RuntimeException>> objectionTo(TableView view) {
        return CompletableFuture.completedFuture(Optional.empty());
    }

    /** The same for a plain write or a backfill, which builds on nothing, and so need not wait for rows that this site may lack. */
    default CompletableFuture<Held> holdToOverwrite(TableRef table) {
        return hold(table);
    }

    /** Done once a view that is held from then on shows the table's rounds as {@linkplain RoundUse#OPEN open} in this site. */
    default CompletableFuture<Void> openRounds(TableRef table) {
        throw new IllegalStateException("only a server takes patches and conditions");
    }

    /** A client has asked for a round on this key, which has its hash. */
    default void used(TableRef table, TableView view, Key key) {}

    /** A new turn, with the mark of the losses that this process knows of. */
    default Version marked(Version turn) {
        return turn;
    }

    /** For a process without a lease. No handshake begins before the site's catalog has the fact that it is about. */
    static TableViews byReading(Function<String, CompletableFuture<TableFacts>> load, String site) {
        return table -> load.apply(table.name()).thenApply(facts -> {
            TableView view = facts.viewIn(site);
            if (view.equals(TableView.NONE) || !table.allows(view.incarnation())) {
                throw table.notFound();
            }
            if (view.live().isEmpty()) {
                throw table.notServedBy(view);
            }
            return new Held(
                    view,
                    () -> load.apply(table.name())
                            .thenApply(now -> now.liveRanks().equals(facts.liveRanks())
                                    && now.viewIn(site).equals(view)));
        });
    }
}
