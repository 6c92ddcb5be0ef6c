package dev.decant.sim.store;

import dev.decant.protocol.port.ChangeLog;
import dev.decant.protocol.port.WorkPriority;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.RowPage;
import dev.decant.protocol.row.ShardId;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.sim.store.Call.Verb;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** A node's name is its number in its site. */
record SimulatedChangeLog(StoreConnection session) implements ChangeLog {

    private static final List<String> NODES = IntStream.range(0, NodeLogs.NODES_PER_SITE)
            .mapToObj(Integer::toString)
            .toList();

    @Override
    public boolean covers(String placement) {
        return session.store.ring(placement).offersBulk();
    }

    @Override
    public CompletableFuture<List<String>> nodes(String placement) {
        return CompletableFuture.completedFuture(NODES);
    }

    @Override
    public CompletableFuture<Map<String, List<Integer>>> replicas(Storage storage) {
        Map<String, List<Integer>> replicas = new TreeMap<>();
        for (String node : NODES) {
            replicas.put(
                    node,
                    IntStream.range(0, storage.shards())
                            .filter(shard -> NodeLogs.holds(Integer.parseInt(node), shard))
                            .boxed()
                            .toList());
        }
        replicas.values().removeIf(List::isEmpty);
        return CompletableFuture.completedFuture(replicas);
    }

    @Override
    public CompletableFuture<Mark> mark(String placement, String node) {
        return ask(Verb.MARK, placement, node, (logs, number) -> logs.mark(session.site, number));
    }

    @Override
    public CompletableFuture<Optional<Excerpt>> read(
            String placement, String node, Optional<String> storage, Mark from, int limit) {
        Predicate<ShardId> wanted = shard -> shard.placement().equals(placement)
                && storage.map(shard.storage()::equals).orElse(true);
        return ask(
                Verb.CHANGES, placement, node, (logs, number) -> logs.read(session.site, number, wanted, from, limit));
    }

    /** Here a node that loses its log has always had to catch up. */
    @Override
    public CompletableFuture<Long> diskId(String placement, String node) {
        return mark(placement, node).thenApply(mark -> mark.log() * NodeLogs.NODES_PER_SITE + Integer.parseInt(node));
    }

    @Override
    public CompletableFuture<Boolean> hasRows(String node, Storage storage) {
        return ask(
                Verb.CHANGES,
                storage.placement(),
                node,
                (logs, number) -> session.store.heldBy(session.site, NodeLogs.replicaOf(number), storage).stream()
                        .anyMatch(row ->
                                NodeLogs.holds(number, storage.shardOf(row.key().hash()))));
    }

    @Override
    public CompletableFuture<RowPage> rowsOn(String node, Storage storage, HashRange range, int limit) {
        if (range.isEmpty()
                || !IntStream.rangeClosed(storage.shardOf(range.from()), storage.shardOf(range.to() - 1))
                        .allMatch(shard -> NodeLogs.holds(Integer.parseInt(node), shard))) {
            throw new IllegalArgumentException("node " + node + " does not hold " + range + " of " + storage);
        }
        return ask(Verb.CHANGES, storage.placement(), node, (logs, number) -> {
            List<Row> rows = session.store.heldBy(session.site, NodeLogs.replicaOf(number), storage).stream()
                    .filter(row -> range.contains(row.key().hash()))
                    .toList();
            RowPage all = new RowPage(rows, range.to());
            return rows.size() <= limit
                    ? all
                    : all.before(rows.get(limit - 1).key().hash() + 1);
        });
    }

    /** Each storage's keys fare by themselves, as those of each set of replicas do. */
    @Override
    public CompletableFuture<Map<ShardId, String>> push(
            String placement, Optional<String> onlySite, Map<ShardId, List<Long>> hashes, WorkPriority priority) {
        Map<Storage, List<ShardId>> shards = new LinkedHashMap<>();
        hashes.forEach((shard, ofShard) -> {
            if (!session.store.knows(shard)) {
                return;
            }
            Storage storage = session.store.storageOf(shard);
            if (!covers(placement)
                    || ofShard.stream()
                            .anyMatch(hash -> !ShardId.of(storage, hash).equals(shard))) {
                throw new IllegalArgumentException("cannot push " + ofShard + " of " + shard);
            }
            shards.computeIfAbsent(storage, first -> new ArrayList<>()).add(shard);
        });
        Map<ShardId, String> failed = new LinkedHashMap<>();
        return Async.map(
                        List.copyOf(shards.entrySet()),
                        some -> session.push(
                                        some.getKey(),
                                        onlySite,
                                        some.getValue().stream()
                                                .map(hashes::get)
                                                .flatMap(List::stream)
                                                .toList())
                                .exceptionally(failure -> {
                                    some.getValue()
                                            .forEach(shard -> failed.put(shard, String.valueOf(failure.getMessage())));
                                    return null;
                                }))
                .thenApply(ended -> failed);
    }

    private <T> CompletableFuture<T> ask(
            Verb verb, String placement, String node, BiFunction<NodeLogs, Integer, T> question) {
        if (!covers(placement)) {
            throw new IllegalArgumentException(placement + " keeps no change logs");
        }
        Ring ring = session.store.ring(placement);
        int number = Integer.parseInt(node);
        return session.send(new Call(session.machine, verb, placement, List.of(node)), ring, exchange -> {
            if (ring.logs().isSilent(session.site, number)) {
                exchange.fail("has a silent node " + node);
            } else {
                exchange.answer(question.apply(ring.logs(), number));
            }
        });
    }
}
