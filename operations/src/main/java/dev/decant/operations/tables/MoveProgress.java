package dev.decant.operations.tables;

import dev.decant.mover.copy.Checkpoints.Checkpoint;
import dev.decant.mover.copy.Checkpoints.Prefill;
import dev.decant.protocol.catalog.CopyTotals;
import dev.decant.protocol.catalog.Fact;
import dev.decant.protocol.catalog.OrderState;
import dev.decant.protocol.catalog.Step;
import java.util.List;

/** How far a move has come. It goes over its table twice, to fill the mirror and to verify it, and each counts as half. */
final class MoveProgress {
    /** The steps that follow both passes cost little, but may wait long, and a move must not look done meanwhile. */
    private static final double BOTH_PASSES = 0.99;

    private MoveProgress() {}

    static MoveStatus.Progress of(OrderState move, Prefill passes, List<String> sites) {
        List<Fact.Confirmed> finished = move.confirmations().stream()
                .filter(it -> it.step() == Step.CREATED)
                .toList();
        List<String> finishedSites = finished.stream().map(Fact.Confirmed::site).toList();
        CopyTotals sum = CopyTotals.NONE;
        double share = 0;
        for (Fact.Confirmed site : finished) {
            sum = sum.plus(site.tally());
            share = Math.max(share, site.tally().covered());
        }
        for (Checkpoint slice : passes.fill()) {
            sum = finishedSites.contains(slice.site()) ? sum : sum.plus(slice.tally());
            share = Math.max(share, slice.share());
        }
        // Where each site copies the whole table, the sum counts every row once a site.
        long copies = Math.max(1, Math.round(share * sites.size()));
        double verified = sites.stream()
                .mapToDouble(site -> finishedSites.contains(site) ? 1 : verifiedIn(site, passes))
                .average()
                .orElse(0);
        // A rollback fills nothing, and only verifies.
        double filled = Math.max(verified, Math.min(1, sum.covered() / copies));
        double passed = move.reached(Step.MIRRORING) ? 1 : (filled + verified) / 2;
        double fraction = move.reached(Step.CONSISTENT) ? 1 : BOTH_PASSES * passed;
        return new MoveStatus.Progress(sum.rows() / copies, sum.bytes() / copies, fraction);
    }

    /** Later rounds go over some ranges again, once the first has covered them all. */
    private static double verifiedIn(String site, Prefill passes) {
        return Math.min(
                1,
                passes.verification().stream()
                        .filter(slice -> slice.site().equals(site))
                        .mapToDouble(slice -> slice.tally().covered())
                        .sum());
    }
}
