package dev.decant.protocol.lease;

import dev.decant.protocol.catalog.TableView;
import dev.decant.protocol.port.RowStore;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * The keys of a server's latest requests. Before it takes up a table's new view, the server looks those keys up in the storages that
 * are new in it. Otherwise clients would wait while it finds their groups, connects to their nodes and loads their proofs, and while
 * those nodes read the indexes and the busiest blocks of their new files.
 */
final class BusyKeys {
    private static final int REMEMBERED = 1024;
    private static final int MOST_OF_A_TABLE = 64;
    private static final int AT_ONCE = 4;

    private record Use(String table, Key key) {}

    private final RowStore rows;
    private final List<Use> uses = new ArrayList<>();
    private int next;

    BusyKeys(RowStore rows) {
        this.rows = rows;
    }

    void note(String table, Key key) {
        if (uses.size() < REMEMBERED) {
            uses.add(new Use(table, key));
        } else {
            uses.set(next, new Use(table, key));
            next = (next + 1) % REMEMBERED;
        }
    }

    /** A key that is used often is likely to be among its table's. */
    Map<String, Set<Key>> of(Set<String> tables) {
        Map<String, Set<Key>> keys = new HashMap<>();
        for (Use use : uses) {
            if (tables.contains(use.table)) {
                Set<Key> some = keys.computeIfAbsent(use.table, first -> new LinkedHashSet<>());
                if (some.size() < MOST_OF_A_TABLE) {
                    some.add(use.key);
                }
            }
        }
        return keys;
    }

    /** It changes no row, and shows nobody what it finds. */
    CompletableFuture<Void> warm(Set<Key> keys, TableView before, TableView after, BooleanSupplier isWanted) {
        RowStore store = after.owed().map(rows::owing).orElse(rows);
        List<CompletableFuture<Void>> all = new ArrayList<>();
        for (Storage storage : after.live()) {
            boolean isNew = !before.live().contains(storage)
                    || (!before.askedByGets().contains(storage)
                            && after.askedByGets().contains(storage));
            // In any other storage, one key is enough to load its proofs.
            int count = isNew ? keys.size() : before.owed().equals(after.owed()) ? 0 : 1;
            all.add(Async.forEach(
                    keys.stream().limit(count).map(after::key).toList(),
                    AT_ONCE,
                    key -> isWanted.getAsBoolean() ? store.latest(storage, key) : Async.done()));
        }
        return CompletableFuture.allOf(all.toArray(CompletableFuture[]::new));
    }
}
