package dev.decant.sim.check;

import static java.util.Objects.requireNonNull;

import dev.decant.protocol.port.Event;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Storage;
import dev.decant.sim.Deployment;
import dev.decant.sim.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Checks that no storage is left unpurged. Decant's own nodes seal it, so no living one may keep a row.
 *
 * <p>On Cassandra a write may arrive at any time, so nobody can promise that a purged storage
 * stays empty for ever; but what a site's quorum holds well before the second purge is due must go.
 */
public final class PurgeChecker {
    private record PurgedStorage(int site, String storage) {}

    private final World world;
    private final Map<PurgedStorage, List<Row>> owed = new HashMap<>();
    private final Map<String, Storage> byName = new HashMap<>();
    private boolean clocksAgree = true;

    public PurgeChecker(Deployment deployment) {
        world = deployment.world();
        long grace = deployment.shape().limits().secondPurgeAfter().toNanos() / 2;
        deployment.listen((machine, event, subject, storage) -> {
            PurgedStorage purged = new PurgedStorage(machine.site(), storage);
            if (event == Event.STORAGE_PURGED
                    && !world.hasOwnStore()
                    && owed.putIfAbsent(purged, new ArrayList<>()) == null) {
                world.timeline().after(grace, () -> noteStragglers(purged));
            }
        });
    }

    /** A clock that runs ahead brings the second purge forward, so from now on only the first is owed. */
    public void clocksDisagree() {
        clocksAgree = false;
    }

    private void noteStragglers(PurgedStorage purged) {
        world.backend().storages().stream()
                .skip(byName.size())
                .forEach(storage -> byName.put(storage.toString(), storage));
        if (clocksAgree) {
            requireNonNull(owed.get(purged)).addAll(rows(purged.site, requireNonNull(byName.get(purged.storage))));
        }
    }

    /** What is left to purge in these sites, in words, or empty. */
    public String leftBeside(Predicate<Storage> isKept, List<String> sites) {
        for (Storage storage : world.backend().storages()) {
            for (String name : isKept.test(storage) ? List.<String>of() : sites) {
                int site = world.sites().indexOf(name);
                List<Row> left = rows(site, storage);
                List<Row> due =
                        left.isEmpty() ? left : owed.getOrDefault(new PurgedStorage(site, storage.toString()), left);
                if (left.stream().anyMatch(due::contains)) {
                    return "%s still has %s in retired storage %s".formatted(name, left, storage);
                }
            }
        }
        return "";
    }

    private List<Row> rows(int site, Storage storage) {
        if (world.hasOwnStore()) {
            return world.backend().visible(site, storage);
        }
        return world.backend().visible(site, storage).stream()
                .flatMap(row -> world.backend().assured(site, storage, row.key()).stream())
                .toList();
    }
}
