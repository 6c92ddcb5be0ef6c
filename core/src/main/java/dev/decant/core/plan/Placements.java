package dev.decant.core.plan;

import dev.decant.core.Limits;
import dev.decant.core.Refusal;
import dev.decant.core.flow.Async;
import dev.decant.core.flow.Routine;
import dev.decant.core.flow.Sheets;
import dev.decant.core.port.Line;
import dev.decant.core.port.Ports;
import dev.decant.core.port.Sheet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * The placements of the configuration file, and those that operators have added or closed since. Safety does not rest
 * on this: a process that has not heard of a placement fails its calls there, so it confirms nothing.
 */
public final class Placements {
    private static final Sheet SHEET = Sheet.everywhere("placements");

    private final Ports ports;
    private final Limits limits;
    private final Consumer<Placement> connect;
    private final Routine polling;
    private final Map<String, Placement> known = new TreeMap<>();
    private final Map<String, Long> stamps = new HashMap<>();
    private List<String> open;
    private boolean loaded;

    /** @param connect makes the ports reach a placement that was added */
    public Placements(Ports ports, Limits limits, List<Placement> configured, Consumer<Placement> connect) {
        this.ports = ports;
        this.limits = limits;
        this.connect = connect;
        this.polling = new Routine(ports, limits::placementPoll, this::refresh);
        configured.forEach(this::learn);
    }

    public Routine routine() {
        return polling;
    }

    public boolean isLoaded() {
        return loaded;
    }

    public List<Placement> all() {
        return List.copyOf(known.values());
    }

    public List<String> names() {
        return List.copyOf(known.keySet());
    }

    public Optional<Placement> find(String name) {
        return Optional.ofNullable(known.get(name));
    }

    /** The names of those that take new storages. */
    public List<String> open() {
        return open;
    }

    /** Refuses to give a name another meaning, since storages that lie under the old one would be lost from sight. */
    public CompletableFuture<Void> requireCompatible(Placement wanted) {
        return settle().thenRun(() -> find(wanted.name())
                .filter(it -> !it.ring().equals(wanted.ring()) || it.cold() != wanted.cold())
                .ifPresent(it -> {
                    throw new Refusal(
                            Refusal.Kind.CONFLICT,
                            "placement-exists",
                            "placement %s is, or was, a %s one on ring %s: choose another name"
                                    .formatted(it.name(), it.cold() ? "cold" : "hot", it.ring()));
                }));
    }

    /** Needs every site, and is done when every process has had time to hear of it. */
    public CompletableFuture<Void> add(Placement placement) {
        return write(placement)
                .thenCompose(written -> settle())
                .thenCompose(everywhere ->
                        Async.sleep(ports.loop(), limits.placementPoll().multipliedBy(2)));
    }

    public CompletableFuture<Placement> close(Placement placement) {
        return write(placement.close()).thenCompose(written -> settle()).thenApply(settled -> placement.close());
    }

    private CompletableFuture<Void> write(Placement placement) {
        long stamp = stamps.getOrDefault(placement.name(), 0L) + 1;
        return ports.ledger().write(SHEET, List.of(new Line(placement.name(), stamp, placement.toBytes())));
    }

    private CompletableFuture<Void> refresh() {
        return Sheets.all(ports, SHEET, limits.sheetPageLines()).thenAccept(this::learn);
    }

    private CompletableFuture<Void> settle() {
        return Sheets.all((from, limit) -> ports.ledger().settle(SHEET, from, limit), limits.sheetPageLines())
                .thenAccept(this::learn);
    }

    private void learn(List<Line> lines) {
        for (Line line : lines) {
            if (line.stamp() > stamps.getOrDefault(line.key(), 0L)) {
                Placement placement = Placement.of(line.key(), line.value());
                if (!known.containsKey(placement.name())) {
                    connect.accept(placement);
                }
                stamps.put(line.key(), line.stamp());
                learn(placement);
            }
        }
        loaded = true;
    }

    private void learn(Placement placement) {
        known.put(placement.name(), placement);
        open = known.values().stream()
                .filter(it -> !it.closed())
                .map(Placement::name)
                .toList();
    }
}
