package dev.decant.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A table, as the answering server sees it.
 *
 * @param id tells it from other tables that have had its name, or will
 * @param primary null until the table is usable on that server
 * @param storages those not yet purged
 * @param move the latest one, or null
 * @param neverServed whether that site is sure to have acknowledged no write to it. The lack of a primary does not prove that
 * @param keySeparator null unless its keys are ordered
 * @param bytes an estimate of one copy's size, if it was asked for and its nodes answered; otherwise null
 * @param home the one site that takes its conditional writes, or {@link #ANY_HOME}
 * @param restoring whether it is being restored, and is not whole in that server's site yet
 * @param restoreFailed null, or why it cannot become whole
 * @param restoredFrom null, or the point that fills it or has filled it. Of two restores that race for a name, only one gets its own
 * @param pinned whether policies and proposed plans leave it alone
 * @param requestsPerSecond null unless it comes from {@link Tables#find}, like {@code idleMillis}
 */
public record Table(
        String name,
        String id,
        Storage primary,
        List<Storage> storages,
        Move move,
        boolean neverServed,
        @Nullable String keySeparator,
        @Nullable Long bytes,
        String home,
        boolean restoring,
        @Nullable String restoreFailed,
        @Nullable String restoreWaitingFor,
        Backups.@Nullable Saved restoredFrom,
        boolean pinned,
        @Nullable Double requestsPerSecond,
        @Nullable Long idleMillis) {
    /** Every site decides the table's conditions for itself, so two of them can both win. */
    public static final String ANY_HOME = "any";

    public Table {
        // A server of 0.6.0 shows none.
        home = home == null ? ANY_HOME : home;
    }
}
