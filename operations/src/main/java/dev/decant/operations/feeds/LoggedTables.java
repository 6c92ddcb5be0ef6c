package dev.decant.operations.feeds;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.decant.mover.groups.StorageOwners;
import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.catalog.Catalog;
import dev.decant.protocol.catalog.TableFacts;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.support.Async;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Tells which table a log's entry belongs to. An entry is passed over only on proof: rows may reach a site before their table's facts do. */
final class LoggedTables {
    private final StorageOwners owners;
    private final Catalog catalog;
    private final int mostKnown;

    /** By storage. Empty for one whose table is deleted. */
    private final Map<String, Optional<TableRef>> known = new HashMap<>();

    LoggedTables(StorageOwners owners, Catalog catalog, int mostKnown) {
        this.owners = owners;
        this.catalog = catalog;
        this.mostKnown = mostKnown;
    }

    /** Gives {@code otherwise} if the storage's table is deleted, or no site knows it. */
    <T> CompletableFuture<T> with(String storage, Function<TableRef, CompletableFuture<T>> read, T otherwise) {
        return tableOf(storage)
                .thenCompose(owner -> owner.map(table -> read.apply(table)
                                .exceptionallyCompose(failure -> Async.cause(failure) instanceof RequestRefused
                                        ? requireEnded(storage, table).thenApply(ended -> otherwise)
                                        : failedFuture(failure)))
                        .orElseGet(() -> completedFuture(otherwise)));
    }

    private CompletableFuture<Optional<TableRef>> tableOf(String storage) {
        if (known.containsKey(storage)) {
            return completedFuture(known.get(storage));
        }
        if (known.size() >= mostKnown) {
            known.clear();
        }
        return owners.tableOf(storage).thenApply(owner -> {
            owner.ifPresent(table -> known.putIfAbsent(storage, owner));
            return owner;
        });
    }

    private CompletableFuture<Void> requireEnded(String storage, TableRef table) {
        return catalog.load(table.name())
                .thenCompose(here -> hasEnded(table, here) ? completedFuture(here) : catalog.settle(table.name()))
                .thenAccept(facts -> {
                    if (hasEnded(table, facts)) {
                        known.put(storage, Optional.empty());
                    } else if (table.in(facts).isPresent()) {
                        throw table.notReady();
                    }
                });
    }

    private static boolean hasEnded(TableRef table, TableFacts facts) {
        return facts.hasEnded(table.incarnation().orElseThrow());
    }
}
