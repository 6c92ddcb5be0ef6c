package dev.decant.mover.nodes;

import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.Call;
import dev.decant.store.call.NodeCalls;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.NodeRef;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Tells a slow node from one that is down. A node that a look has missed is asked again with far more patience, and its latest answer
 * stands for it until it fails to give one, or is prompt again. Such a report is old, so it is for showing and not for deciding.
 */
public final class LateReports {
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final int PROMPT_ANSWERS = 3;

    private final StoreClient store;
    private final Set<String> watched = new HashSet<>();
    private final Map<String, NodeCalls.Report> late = new HashMap<>();

    public LateReports(StoreClient store) {
        this.store = store;
    }

    /** By name, those that were heard in time, and those of the other nodes that are only slow. */
    public Map<String, NodeCalls.Report> addTo(Map<String, NodeCalls.Report> heard, List<NodeRef> asked) {
        Map<String, NodeCalls.Report> all = new HashMap<>(heard);
        for (NodeRef node : asked) {
            if (!heard.containsKey(node.name())) {
                Optional.ofNullable(late.get(node.name())).ifPresent(it -> all.put(node.name(), it));
                if (watched.add(node.name())) {
                    watch(node);
                }
            }
        }
        return all;
    }

    /** Whether its latest reports have taken a second or more. */
    public boolean isLate(NodeRef node) {
        return late.containsKey(node.name());
    }

    private void watch(NodeRef node) {
        int[] prompt = {0};
        Async.detach(Async.bestEffort(Async.repeatWhile(() -> prompt[0] < PROMPT_ANSWERS, () -> {
                    long began = store.loop().nanos();
                    return store.quorums()
                            .peers()
                            .call(node, NodeCalls.REPORT, Call.NOTHING, PATIENCE)
                            .thenCompose(report -> {
                                if (!report.node().name().equals(node.name())) {
                                    throw new Unavailable("another node has its address");
                                }
                                boolean isLate = store.loop().nanos() - began > NodeReports.PATIENCE.toNanos() / 2;
                                prompt[0] = isLate ? 0 : prompt[0] + 1;
                                if (isLate || late.containsKey(node.name())) {
                                    late.put(node.name(), report);
                                }
                                return Async.sleep(store.loop(), store.limits().probeEvery());
                            });
                }))
                .thenRun(() -> {
                    watched.remove(node.name());
                    late.remove(node.name());
                }));
    }
}
