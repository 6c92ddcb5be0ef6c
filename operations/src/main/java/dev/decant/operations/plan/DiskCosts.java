package dev.decant.operations.plan;

import dev.decant.protocol.port.Capacity;
import dev.decant.store.format.Group;
import java.util.HashMap;
import java.util.Map;

/** What a byte of a table takes of one site's disks on each placement, with all its replicas and after compression. */
final class DiskCosts {
    /** With less, a placement's logs and empty files would outweigh its tables. */
    private static final long ENOUGH_BYTES = 64 << 20;

    /** What generated reviews take of their bytes, which stands in for a placement that cannot be measured. */
    private static final double HOT = 0.7;

    private static final double COLD = 0.45;

    private final TableSurvey survey;
    private final Map<String, Double> costs = new HashMap<>();

    DiskCosts(TableSurvey survey) {
        this.survey = survey;
    }

    long savedBy(long bytes, String from, String to) {
        return isCold(from) == isCold(to) ? 0 : Math.round(bytes * (costOf(from) - costOf(to)));
    }

    /** The disks of a placement that retains old copies say nothing of its tables. */
    private double costOf(String placement) {
        return costs.computeIfAbsent(placement, first -> {
            Capacity.Disk disk = survey.disks().get(placement);
            long bytes = survey.bytesIn(placement);
            boolean isAtRest = survey.storages().getOrDefault(placement, 0)
                    <= survey.tablesIn(placement).size();
            return disk != null && bytes >= ENOUGH_BYTES && isAtRest
                    ? (double) disk.usedBytes() / bytes
                    : (disk == null ? Group.FULL_SEATS : disk.copies()) * (isCold(placement) ? COLD : HOT);
        });
    }

    private boolean isCold(String placement) {
        return survey.placements().stream().anyMatch(it -> it.name().equals(placement) && it.cold());
    }
}
