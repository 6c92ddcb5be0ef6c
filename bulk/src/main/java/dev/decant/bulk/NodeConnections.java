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

/** Reaches storage nodes, and remembers which failed lately, so that one paused node costs one wait and not many. */
public final class NodeConnections {
    private static final Duration SUSPICION = Duration.ofSeconds(20);

    private final Function<RpcAddress, BulkNode> dial;
    private final Map<RpcAddress, Long> failedAt = new ConcurrentHashMap<>();

    public NodeConnections(Function<RpcAddress, BulkNode> dial) {
        this.dial = dial;
    }

    public <T> T ask(RpcAddress node, Function<BulkNode, T> call) {
        try {
            T answer = call.apply(dial.apply(node));
            failedAt.remove(node);
            return answer;
        } catch (Unavailable e) {
            failedAt.put(node, System.nanoTime());
            throw e;
        }
    }

    public void tell(RpcAddress node, Consumer<BulkNode> call) {
        ask(node, reached -> {
            call.accept(reached);
            return null;
        });
    }

    /** The answer of the first node that gives one, starting with one at random. */
    public <T> T askAny(Collection<RpcAddress> candidates, Function<BulkNode, T> call) {
        return askInTurn(candidates, ThreadLocalRandom.current().nextInt(), call);
    }

    <T> T askInTurn(Collection<RpcAddress> candidates, int turn, Function<BulkNode, T> call) {
        Unavailable failure = new Unavailable("no storage node of this site holds the rows");
        for (RpcAddress node : byPreference(candidates, turn)) {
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

    /** Suspects come last. The others take turns to be first as {@code turn} goes up. */
    List<RpcAddress> byPreference(Collection<RpcAddress> candidates, int turn) {
        List<RpcAddress> nodes = new ArrayList<>(candidates);
        Collections.rotate(nodes, turn);
        List<RpcAddress> suspects = nodes.stream().filter(this::isSuspect).toList();
        nodes.sort(Comparator.comparing(suspects::contains));
        return nodes;
    }
}
