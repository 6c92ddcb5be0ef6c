package dev.decant.mover.groups;

import dev.decant.protocol.port.ChangeLog;
import dev.decant.protocol.port.WorkPriority;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.RowPage;
import dev.decant.protocol.row.ShardId;
import dev.decant.protocol.row.Storage;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Replicas read each other's logs themselves, so no mover does. */
public final class NoChangeLog implements ChangeLog {
    @Override
    public boolean covers(String placement) {
        return false;
    }

    @Override
    public CompletableFuture<List<String>> nodes(String placement) {
        throw GroupRows.onlyOnCassandra();
    }

    @Override
    public CompletableFuture<Map<String, List<Integer>>> replicas(Storage storage) {
        throw GroupRows.onlyOnCassandra();
    }

    @Override
    public CompletableFuture<ChangeLog.Mark> mark(String placement, String node) {
        throw GroupRows.onlyOnCassandra();
    }

    @Override
    public CompletableFuture<Optional<Excerpt>> read(
            String placement, String node, Optional<String> storage, ChangeLog.Mark from, int limit) {
        throw GroupRows.onlyOnCassandra();
    }

    @Override
    public CompletableFuture<Long> diskId(String placement, String node) {
        throw GroupRows.onlyOnCassandra();
    }

    @Override
    public CompletableFuture<Boolean> hasRows(String node, Storage storage) {
        throw GroupRows.onlyOnCassandra();
    }

    @Override
    public CompletableFuture<RowPage> rowsOn(String node, Storage storage, HashRange range, int limit) {
        throw GroupRows.onlyOnCassandra();
    }

    @Override
    public CompletableFuture<Map<ShardId, String>> push(
            String placement, Optional<String> onlySite, Map<ShardId, List<Long>> hashes, WorkPriority priority) {
        throw GroupRows.onlyOnCassandra();
    }
}
