package dev.decant.mover.repair;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.changes.RepairCursors.Progress;
import dev.decant.protocol.port.ChangeLog;
import dev.decant.protocol.port.ChangeLog.Change;
import dev.decant.protocol.port.ChangeLog.Excerpt;
import dev.decant.protocol.port.ChangeLog.Mark;
import dev.decant.protocol.port.ChangeLog.Source;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.ShardId;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** The backlog of an import, on a ring of six nodes of which some hold more than others. */
class NodeLogCursorTest {
    private static final int NODES = 6;
    private static final int WRITES = 400_000;
    private static final int KEYS_PER_ROUND = 25_000;
    private static final int CHANGES_PER_EXCERPT = 800;

    /** The first replica of each shard. */
    private static final List<Integer> OWNERS = List.of(0, 0, 0, 1, 1, 2, 3, 4, 4, 5);

    private final Map<String, List<Change>> logs = new HashMap<>();

    @Test
    void aBacklogOfManyRoundsIsSettledAboutOnceAndNotOnceForEachReplica() {
        for (int hash = 0; hash < WRITES; hash++) {
            write(hash);
        }
        Ports ports = new Ports(
                fake(ProtocolLoop.class, (loop, method, arguments) -> 0L),
                null,
                null,
                null,
                fake(
                        ChangeLog.class,
                        (log, method, arguments) ->
                                completedFuture(Optional.of(excerpt((String) arguments[1], (Mark) arguments[3])))),
                null,
                null);
        List<NodeLogCursor> cursors = logs.keySet().stream()
                .map(node -> new NodeLogCursor(ports, "hot", node, Progress.NONE))
                .toList();

        int settled = 0;
        while (cursors.stream().anyMatch(NodeLogCursor::hasMore)) {
            PendingKeys round = new PendingKeys();
            while (round.size() < KEYS_PER_ROUND && cursors.stream().anyMatch(NodeLogCursor::hasMore)) {
                NodeLogCursor.nextToRead(cursors)
                        .forEach(cursor -> cursor.read(round, () -> {}).join());
            }
            settled += round.size();
        }

        assertThat(settled).isBetween(WRITES, WRITES * 5 / 4);
    }

    private void write(int hash) {
        int shard = hash % OWNERS.size();
        Change change =
                new Change(new ShardId("hot", "storage", shard), new HashRange(hash, hash + 1L), Source.LOCAL_WRITE);
        for (int replica = 0; replica < 3; replica++) {
            logs.computeIfAbsent("node" + (OWNERS.get(shard) + replica) % NODES, node -> new ArrayList<>())
                    .add(change);
        }
    }

    private Excerpt excerpt(String node, Mark from) {
        List<Change> log = logs.get(node);
        int end = Math.min(log.size(), (int) from.position() + CHANGES_PER_EXCERPT);
        return new Excerpt(log.subList((int) from.position(), end), new Mark(0, end), end == log.size());
    }

    private static <T> T fake(Class<T> port, InvocationHandler answers) {
        return port.cast(Proxy.newProxyInstance(port.getClassLoader(), new Class<?>[] {port}, answers));
    }
}
