package dev.decant.core.batch;

import dev.decant.core.Settings;
import dev.decant.core.catalog.Catalog;
import dev.decant.core.catalog.Facts;
import dev.decant.core.catalog.Life;
import dev.decant.core.catalog.Step;
import dev.decant.core.flow.Async;
import dev.decant.core.plan.Gauge;
import dev.decant.core.plan.Placements;
import dev.decant.core.plan.Plan;
import dev.decant.core.plan.Plan.Problem;
import dev.decant.core.plan.Space;
import dev.decant.core.row.Storage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A plan held against the tables and disks as they are now: what each line would do, or what is wrong with it. */
public record Review(List<Checked> moves, List<Problem> problems) {

    /** A table that is where the line wants it has no bytes to move, and is no problem. */
    public record Checked(Plan.Move move, Storage from, String placement, int shards, long bytes) {}

    static CompletableFuture<Review> of(Plan plan, Settings settings, Catalog catalog, Gauge gauge) {
        Review review = new Review(new ArrayList<>(), new ArrayList<>(plan.problems()));
        Placements placements = settings.placements();
        return Async.forEach(
                        plan.moves(),
                        settings.limits().tablesMeasuredAtOnce(),
                        move -> catalog.load(move.table().name())
                                .thenCompose(facts -> review.check(move, facts, placements, gauge)))
                .thenCompose(checked -> gauge.space())
                .thenApply(review::fitInto);
    }

    public long bytes() {
        return moves.stream().mapToLong(Checked::bytes).sum();
    }

    private CompletableFuture<Void> check(Plan.Move move, Facts facts, Placements placements, Gauge gauge) {
        Optional<Life> life = move.table().in(facts).filter(it -> it.primary().isPresent());
        if (life.isEmpty()) {
            return object(move, "there is no table " + move.table());
        }
        Storage from = life.get().primary().orElseThrow();
        Optional<String> open = placements.resolve(move.placement().orElse(from.placement()));
        if (open.isEmpty()) {
            return object(move, placements.choices());
        }
        String placement = open.get();
        int shards = move.shards().orElse(from.shards());
        if (!life.get().top().reached(Step.PROMOTED)) {
            return object(
                    move, "table " + move.table().name() + " is moving already; wait for that move, or cancel it");
        }
        return (from.hasShape(placement, shards) ? CompletableFuture.completedFuture(0L) : gauge.size(from))
                .thenAccept(bytes -> moves.add(new Checked(move.boundTo(life.get()), from, placement, shards, bytes)));
    }

    private CompletableFuture<Void> object(Plan.Move move, String why) {
        problems.add(new Problem(move.line(), why));
        return Async.done();
    }

    /** Each line must fit beside those above it. */
    private Review fitInto(Space space) {
        moves.sort(Comparator.comparingInt(it -> it.move().line()));
        for (Checked it : moves) {
            space.objection(it.placement(), it.bytes())
                    .ifPresentOrElse(why -> object(it.move(), why), () -> space.promise(it.placement(), it.bytes()));
        }
        problems.sort(Comparator.comparingInt(Problem::line));
        return this;
    }
}
