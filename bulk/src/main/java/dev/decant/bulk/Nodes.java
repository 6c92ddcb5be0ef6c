package dev.decant.bulk;

import dev.decant.bulk.wire.Address;
import dev.decant.core.port.Unavailable;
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
public final class Nodes {
    private static final Duration SUSPICION = Duration.ofSeconds(20);

    private final Function<Address, BulkNode> dial;
    private final Map<Address, Long> failedAt = new ConcurrentHashMap<>();

    public Nodes(Function<Address, BulkNode> dial) {
        this.dial = dial;
    }

    public <T> T ask(Address node, Function<BulkNode, T> call) {
        try {
            T answer = call.apply(dial.apply(node));
            failedAt.remove(node);
            return answer;
        } catch (Unavailable e) {
            failedAt.put(node, System.nanoTime());
            throw e;
        }
    }

    public void tell(Address node, Consumer<BulkNode> call) {
        ask(node, reached -> {
            call.accept(reached);
            return null;
        });
    }

    /** The answer of the first node that gives one, starting with one at random. */
    public <T> T askAny(Collection<Address> candidates, Function<BulkNode, T> call) {
        return askInTurn(candidates, ThreadLocalRandom.current().nextInt(), call);
    }

    <T> T askInTurn(Collection<Address> candidates, int turn, Function<BulkNode, T> call) {
        Unavailable failure = new Unavailable("no storage node of this site holds the rows");
        for (Address node : byPreference(candidates, turn)) {
            try {
                return ask(node, call);
            } catch (Unavailable e) {
                failure = e;
            }
        }
        throw failure;
    }

    public boolean isSuspect(Address node) {
        Long since = failedAt.get(node);
        return since != null && System.nanoTime() - since < SUSPICION.toNanos();
    }

    /** Suspects come last. The others take turns to be first as {@code turn} goes up. */
    List<Address> byPreference(Collection<Address> candidates, int turn) {
        List<Address> nodes = new ArrayList<>(candidates);
        Collections.rotate(nodes, turn);
        List<Address> suspects = nodes.stream().filter(this::isSuspect).toList();
        nodes.sort(Comparator.comparing(suspects::contains));
        return nodes;
    }
}
