package dev.decant.bulk;

import dev.decant.bulk.wire.RpcAddress;
import dev.decant.protocol.port.Unavailable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;

/**
 * Reaches storage nodes. It remembers which failed lately, so that one paused node costs one wait and not many, and counts
 * the calls that each has in hand, so that a busy node's share goes to other replicas.
 */
public final class NodeConnections {
    private static final Duration SUSPICION = Duration.ofSeconds(20);

    private final Function<RpcAddress, BulkNode> dial;
    private final Map<RpcAddress, Long> failedAt = new ConcurrentHashMap<>();
    private final Map<RpcAddress, Integer> outstanding = new ConcurrentHashMap<>();

    public NodeConnections(Function<RpcAddress, BulkNode> dial) {
        this.dial = dial;
    }

    public <T> T ask(RpcAddress node, Function<BulkNode, T> call) {
        outstanding.merge(node, 1, Integer::sum);
        try {
            T answer = call.apply(dial.apply(node));
            failedAt.remove(node);
            return answer;
        } catch (Unavailable e) {
            failedAt.put(node, System.nanoTime());
            throw e;
        } finally {
            outstanding.merge(node, -1, Integer::sum);
        }
    }

    public void tell(RpcAddress node, Consumer<BulkNode> call) {
        ask(node, reached -> {
            call.accept(reached);
            return null;
        });
    }

    /** The answer of the first node that gives one, starting with the least busy. */
    public <T> T askAny(Collection<RpcAddress> candidates, Function<BulkNode, T> call) {
        return askCheapest(candidates, node -> 1, call);
    }

    /** The same, but keeping to one of them for as long as it answers. */
    public <T> T askPreferring(RpcAddress preferred, Collection<RpcAddress> candidates, Function<BulkNode, T> call) {
        return askCheapest(candidates, node -> node.equals(preferred) ? 0 : 1, call);
    }

    /** The same, where the call costs some nodes more than others. */
    <T> T askCheapest(
            Collection<RpcAddress> candidates, ToDoubleFunction<RpcAddress> cost, Function<BulkNode, T> call) {
        Unavailable failure = new Unavailable("no storage node of this site holds the rows");
        for (RpcAddress node : byPreference(candidates, cost)) {
            try {
                return ask(node, call);
            } catch (Unavailable e) {
                failure = e;
            }
        }
        throw failure;
    }

    public boolean isSuspect(RpcAddress node) {
        Long since = failedAt.get(node);
        return since != null && System.nanoTime() - since < SUSPICION.toNanos();
    }

    /** Suspects come last. The others go by how soon they should be done, and equals at random. */
    List<RpcAddress> byPreference(Collection<RpcAddress> candidates, ToDoubleFunction<RpcAddress> cost) {
        record Ranked(RpcAddress node, boolean suspect, double work) {}
        List<Ranked> ranked = new ArrayList<>();
        for (RpcAddress node : candidates) {
            double work = cost.applyAsDouble(node) * (1 + outstanding.getOrDefault(node, 0));
            ranked.add(new Ranked(node, isSuspect(node), work));
        }
        Collections.shuffle(ranked, ThreadLocalRandom.current());
        ranked.sort(Comparator.comparing(Ranked::suspect).thenComparingDouble(Ranked::work));
        return ranked.stream().map(Ranked::node).toList();
    }
}
