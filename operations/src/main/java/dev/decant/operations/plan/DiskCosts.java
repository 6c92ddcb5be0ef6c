package dev.decant.operations.plan;

import dev.decant.mover.config.Placement;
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

    /** Of its nodes' disks. What the bucket takes is not counted. */
    private static final double ARCHIVE = 0.005;

    private final TableSurvey survey;
    private final Map<String, Double> costs = new HashMap<>();

    DiskCosts(TableSurvey survey) {
        this.survey = survey;
    }

    long savedBy(long bytes, String from, String to) {
        return profileOf(from) == profileOf(to) ? 0 : Math.round(bytes * (costOf(from) - costOf(to)));
    }

    /** The disks of a placement that retains old copies say nothing of its tables, nor do an archive's, which have mostly logs and later writes. */
    private double costOf(String placement) {
        return costs.computeIfAbsent(placement, first -> {
            Capacity.Disk disk = survey.disks().get(placement);
            long bytes = survey.bytesIn(placement);
            boolean isAtRest = survey.storages().getOrDefault(placement, 0)
                    <= survey.tablesIn(placement).size();
            return disk != null
                            && bytes >= ENOUGH_BYTES
                            && isAtRest
                            && profileOf(placement) != Placement.Profile.ARCHIVE
                    ? (double) disk.usedBytes() / bytes
                    : (disk == null ? Group.FULL_SEATS : disk.copies())
                            * switch (profileOf(placement)) {
                                case HOT -> HOT;
                                case COLD -> COLD;
                                case ARCHIVE -> ARCHIVE;
                            };
        });
    }

    private Placement.Profile profileOf(String placement) {
        return survey.placement(placement).profile();
    }
}
