package dev.decant.operations.tables;

import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.row.Storage;
import java.util.List;
import java.util.Optional;

/**
 * A table as one site sees it.
 *
 * @param storages those not yet purged
 * @param move the latest
 * @param neverServed whether this site is sure to have acknowledged no write to it. The lack of a primary does not prove that
 * @param separator empty unless its keys are ordered
 * @param home see {@link dev.decant.protocol.catalog.TableHome#shown}
 * @param restoredFrom see {@link dev.decant.protocol.catalog.TableRestore#expectedSource}
 */
public record TableStatus(
        TableRef table,
        Optional<Storage> primary,
        List<Storage> storages,
        Optional<MoveStatus> move,
        boolean neverServed,
        String separator,
        String home,
        boolean isRestoring,
        Optional<String> restoreFailure,
        Optional<String> restoredFrom) {}
