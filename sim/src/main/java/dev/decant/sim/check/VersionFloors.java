package dev.decant.sim.check;

import dev.decant.protocol.row.Version;
import java.util.ArrayList;
import java.util.List;

/** One key in one site: how its floor, the version below which no read may go, has risen. */
final class VersionFloors {
    static final String ACKNOWLEDGED = "acknowledged";
    static final Version NOTHING = new Version(Long.MIN_VALUE, 0);

    static final Version EVERYTHING = new Version(Long.MAX_VALUE, 0);

    /** @param promise the one that a read below this floor would break */
    record Floor(long since, Version version, String promise, String because) {}

    private static final Floor NONE = new Floor(-1, NOTHING, "", "");

    private final List<Floor> floors = new ArrayList<>();

    Floor now() {
        return floors.isEmpty() ? NONE : floors.get(floors.size() - 1);
    }

    Floor before(long tick) {
        for (int i = floors.size() - 1; i >= 0; i--) {
            if (floors.get(i).since < tick) {
                return floors.get(i);
            }
        }
        return NONE;
    }

    Floor acknowledgedBefore(long tick) {
        return floors.stream()
                .filter(floor -> floor.since < tick && floor.because.equals(ACKNOWLEDGED))
                .reduce(NONE, (earlier, later) -> later);
    }

    boolean raise(Floor floor) {
        return floor.version.compareTo(now().version) > 0 && floors.add(floor);
    }

    void lowerTo(Version most) {
        floors.replaceAll(
                it -> it.version.compareTo(most) <= 0 ? it : new Floor(it.since, most, it.promise, it.because));
    }
}
