package dev.decant.sim.run;

import dev.decant.protocol.port.Event;
import dev.decant.sim.World;
import dev.decant.sim.check.Violation;
import dev.decant.sim.nodes.Trio;
import dev.decant.sim.nodes.Trios;
import dev.decant.store.format.Group;

/**
 * A seed has one cluster, which may take a mark in its bucket for another's only after the catalog has lost writes. The operator then
 * does what the warning says.
 */
final class ForeignMarks implements Trios.Listener {
    private boolean hasLostCatalog;

    private ForeignMarks() {}

    static void watch(World world) {
        ForeignMarks marks = new ForeignMarks();
        world.nodes().trios().listen(marks);
        world.listen((machine, event, subject, detail) -> world.check(() -> {
            if (event == Event.BUCKET_SHARED) {
                if (!marks.hasLostCatalog) {
                    throw new Violation("false-alarm", "%s says that %s", machine, detail);
                }
                world.nodes().bucket().deleteMarks();
            }
        }));
    }

    @Override
    public void isBeyondTheLimit(Trio trio) {
        hasLostCatalog |= trio.group() == Group.CATALOG;
    }
}
