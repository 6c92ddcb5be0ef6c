package dev.decant.sim.check;

import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.sites.SiteFact;
import dev.decant.sim.World;
import dev.decant.sim.store.Call;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A site that says it is active must return all that any other had acknowledged when it asked to be counted. */
final class Latecomers {
    private final InvariantChecker checker;
    private final World world;
    private final Map<String, History.Start> counted = new TreeMap<>();
    private boolean isCounted;

    Latecomers(InvariantChecker checker, World world) {
        this.checker = checker;
        this.world = world;
    }

    void stored(Call call) {
        if (says(call, SiteFact.Stage.COUNTED) && !isCounted) {
            isCounted = true;
            checker.tables()
                    .forEach(table -> counted.put(
                            table, checker.history(table).start(call.caller().site())));
        }
    }

    void sent(Call call) {
        int site = call.caller().site();
        if (says(call, SiteFact.Stage.ACTIVE)) {
            List<Integer> others = world.backend().isFenced(site) ? List.of() : world.unfencedSites();
            counted.forEach((table, start) -> checker.history(table).joined(start, others));
            world.nodes().latecomerJoins();
            world.trace().note(call.caller(), () -> "says that its site is ACTIVE");
        }
    }

    private boolean says(Call call, SiteFact.Stage stage) {
        String key = world.sites().get(call.caller().site()) + " " + stage.code() + " ";
        return world.nodes().isOutside(call.caller().site())
                && call.target().equals("sites")
                && call.payload().stream()
                        .anyMatch(
                                it -> it instanceof MetadataRow row && row.key().equals(key));
    }
}
