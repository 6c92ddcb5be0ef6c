package dev.decant.operations.batch;

import dev.decant.mover.capacity.DiskBudget;
import dev.decant.mover.capacity.StorageSizer;
import dev.decant.mover.config.PlacementRegistry;
import dev.decant.mover.config.Settings;
import dev.decant.operations.plan.MovePlan;
import dev.decant.operations.plan.MovePlan.Problem;
import dev.decant.operations.tables.MoveCommands;
import dev.decant.protocol.catalog.Catalog;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableFacts;
import dev.decant.protocol.catalog.TableIncarnation;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A plan held against the tables and disks as they are now: what each line would do, or what is wrong with it. */
public record PlanValidator(List<Checked> moves, List<Problem> problems) {

    /** A table that is where the line wants it has no bytes to move, and is no problem. */
    public record Checked(MovePlan.Move move, Storage from, String placement, int shards, long bytes) {}

    static CompletableFuture<PlanValidator> of(MovePlan plan, Settings settings, Catalog catalog, StorageSizer sizer) {
        PlanValidator review = new PlanValidator(new ArrayList<>(), new ArrayList<>(plan.problems()));
        PlacementRegistry placements = settings.placements();
        return Async.forEach(
                        plan.moves(),
                        settings.limits().tablesMeasuredAtOnce(),
                        move -> catalog.load(move.table().name())
                                .thenCompose(facts -> placements
                                        .lookFor(move.placement()
                                                .or(() -> move.table()
                                                        .in(facts)
                                                        .flatMap(TableIncarnation::primary)
                                                        .map(Storage::placement)))
                                        .thenCompose(looked -> review.check(move, facts, placements, sizer))))
                .thenCompose(checked -> sizer.space())
                .thenApply(review::fitInto);
    }

    public long bytes() {
        return moves.stream().mapToLong(Checked::bytes).sum();
    }

    private CompletableFuture<Void> check(
            MovePlan.Move move, TableFacts facts, PlacementRegistry placements, StorageSizer sizer) {
        Optional<TableIncarnation> incarnation = move.table().in(facts);
        if (incarnation.isEmpty()) {
            return object(move, "there is no table " + move.table());
        }
        if (incarnation.get().primary().isEmpty()) {
            return object(move, "table " + move.table() + " is still being created");
        }
        Storage from = incarnation.get().primary().orElseThrow();
        Optional<String> open = placements.resolve(move.placement().orElse(from.placement()));
        if (open.isEmpty()) {
            return object(move, placements.choices());
        }
        String placement = open.get();
        int shards = move.shards().orElse(from.shards());
        Order.Terms terms = new Order.Terms(move.retain(), move.hold(), move.priority(), "", move.collect());
        if (!incarnation.get().top().reached(Step.PROMOTED)
                && !MoveCommands.overtakes(terms, incarnation.get().top())) {
            return object(
                    move, "table " + move.table().name() + " is moving already; wait for that move, or cancel it");
        }
        boolean isThere = move.collect().isEmpty()
                && from.hasShape(placement, shards)
                && (move.runs().isEmpty() || move.runs().equals(from.runs()));
        return checkGroups(move, placement, sizer)
                .thenCompose(checked -> isThere ? CompletableFuture.completedFuture(0L) : sizer.size(from))
                .thenAccept(bytes ->
                        moves.add(new Checked(move.boundTo(incarnation.get()), from, placement, shards, bytes)));
    }

    private CompletableFuture<Void> checkGroups(MovePlan.Move move, String placement, StorageSizer sizer) {
        return move.runs().isEmpty()
                ? Async.done()
                : sizer.seating(placement)
                        .thenCompose(seating ->
                                seating.orElseThrow(() -> new Unavailable("the groups of placement " + placement))
                                                .hasAll(move.runs())
                                        ? Async.done()
                                        : object(move, "the groups are not all those of placement " + placement));
    }

    private CompletableFuture<Void> object(MovePlan.Move move, String why) {
        problems.add(new Problem(move.line(), why));
        return Async.done();
    }

    /** Each line must fit beside those above it. */
    private PlanValidator fitInto(DiskBudget space) {
        moves.sort(Comparator.comparingInt(it -> it.move().line()));
        for (Checked it : moves) {
            space.objection(it.placement(), it.bytes())
                    .ifPresentOrElse(
                            why -> Async.detach(object(it.move(), why)),
                            () -> space.promise(it.placement(), it.bytes()));
        }
        problems.sort(Comparator.comparingInt(Problem::line));
        return this;
    }
}
