package dev.decant.operations.tables;

import dev.decant.mover.catalog.CollectionBoard;
import dev.decant.mover.catalog.OrderArchive;
import dev.decant.mover.config.Settings;
import dev.decant.mover.groups.Erasures;
import dev.decant.mover.progress.FillBoard;
import dev.decant.mover.progress.FillMarks;
import dev.decant.mover.schedule.WaitReasons;
import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.catalog.Fact;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.OrderRank;
import dev.decant.protocol.catalog.OrderState;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableFacts;
import dev.decant.protocol.catalog.TableIncarnation;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.move.MoveStateMachine;
import dev.decant.protocol.move.NextAction;
import dev.decant.protocol.move.StepExecutor;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.row.PlacementName;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.sites.SiteFact;
import dev.decant.protocol.support.SharedRounds;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Tells operators what the facts mean, by the same state machine that the movers follow. */
final class StatusReporter {
    private final Ports ports;
    private final Settings settings;
    private final WaitReasons notes;
    private final SharedRounds<String, String, FillBoard> boards;
    private final OrderArchive history;

    StatusReporter(Ports ports, Settings settings) {
        this.ports = ports;
        this.settings = settings;
        this.notes = new WaitReasons(ports, settings);
        this.history = new OrderArchive(ports.metadata());
        this.boards = new SharedRounds<>(
                Integer.MAX_VALUE,
                (all, asked) -> FillBoard.read(ports, settings.limits().partitionPageLines()));
    }

    CompletableFuture<TableStatus> ofTable(TableFacts facts) {
        TableIncarnation incarnation = facts.current().orElseThrow(() -> RequestRefused.noTable(facts.table()));
        OrderState shown = incarnation.latestMove(settings.sites());
        CompletableFuture<Optional<MoveStatus>> move = from(facts, shown).isPresent()
                ? ofMove(facts, shown).thenApply(Optional::of)
                : CompletableFuture.completedFuture(Optional.empty());
        return move.thenApply(latest -> new TableStatus(
                TableRef.of(facts.table(), incarnation.number()),
                incarnation.primary(),
                incarnation.storages(purging(incarnation.top())),
                latest,
                wasNeverServed(incarnation),
                incarnation.separator(),
                facts.homeOf(incarnation).shown(),
                facts.restoreOf(incarnation).isAwaitedIn(settings.site()),
                facts.restoreOf(incarnation).failureIn(settings.site()),
                facts.restoreOf(incarnation).expectedSource()));
    }

    /** A site that was added later has no part in a purge that was over by then. */
    private List<String> purging(OrderState order) {
        return settings.sites().stream()
                .filter(site -> !settings.siteRegistry().facts().hasReached(site, SiteFact.Stage.ADDED)
                        || order.confirmations().stream()
                                .anyMatch(it -> it.site().equals(site)))
                .toList();
    }

    /** In a retired site no lost fact comes back, so the lack of one proves nothing. */
    private boolean wasNeverServed(TableIncarnation incarnation) {
        return !settings.siteRegistry().isRetiredHere()
                && incarnation.wasNeverServedIn(settings.site(), settings.sites());
    }

    /** The movers' notes and measures only add detail, so a status does without them if it must. */
    CompletableFuture<MoveStatus> ofMove(TableFacts facts, OrderState order) {
        OrderState move = facts.asShown(order, settings.sites());
        boolean active = facts.isLatest(move.rank(), settings.sites()) && !move.isPurgedIn(purging(move));
        CompletableFuture<List<String>> noted = active
                ? notes.about(workedOn(facts, move)).exceptionally(failure -> List.of())
                : CompletableFuture.completedFuture(List.of());
        CompletableFuture<MoveProgress> copying = move.reached(Step.MIRRORING)
                ? CompletableFuture.completedFuture(MoveProgress.UNMEASURED)
                : new FillMarks(ports.metadata())
                        .of(move.order().moveId())
                        .thenCombine(boards.join("", facts.table()), MoveProgress::new)
                        .exceptionally(failure -> MoveProgress.UNMEASURED);
        return noted.thenCombine(copying, (obstacles, measured) -> ofMove(facts, move, obstacles, measured))
                .thenCompose(status -> withTrueSource(facts, move, status))
                .thenCompose(status -> withErasure(facts, status))
                .thenCompose(status -> withCancel(facts, status));
    }

    private CompletableFuture<MoveStatus> withCancel(TableFacts facts, MoveStatus move) {
        if (!move.superseded()
                || move.step().isAtLeast(Step.PROMOTED)
                || move.order().kind() != Order.Kind.MOVE) {
            return CompletableFuture.completedFuture(move);
        }
        String key = move.order().keyOfCancelByBatch();
        Optional<OrderState> known = facts.orders()
                .filter(it -> it.order().origin().idempotencyKey().equals(key))
                .findFirst();
        return (known.isPresent() ? CompletableFuture.completedFuture(known) : history.find(facts.table(), key))
                .thenApply(cancel -> move.cancelledBy(cancel.map(OrderState::order)));
    }

    /** The move itself, or the order that movers go on with while it waits to collect. */
    private OrderState workedOn(TableFacts facts, OrderState move) {
        return facts.withoutWaitingCollection(settings.sites())
                .incarnationOf(move.rank())
                .map(TableIncarnation::top)
                .filter(top -> move.rank().isAbove(top.rank()))
                .orElse(move);
    }

    private CompletableFuture<MoveStatus> withErasure(TableFacts facts, MoveStatus move) {
        if (!move.order().collects() || (!move.superseded() && !move.step().isAtLeast(Step.PROMOTED))) {
            return CompletableFuture.completedFuture(move);
        }
        // Earlier releases wrote no verdict for a move that was superseded before its fill, and nobody does for one
        // that surfaces
        // when the later orders are over. The list is read before the board, as an erasure that ends leaves the list
        // last.
        boolean isPruned =
                facts.orders().noneMatch(it -> it.rank().equals(move.order().rank()));
        return (isPruned ? Erasures.isListed(ports, move.to().id()) : CompletableFuture.completedFuture(true))
                .thenCompose(isListed -> new CollectionBoard(
                                ports.metadata(), move.to().id())
                        .read()
                        .thenApply(board -> move.with(
                                (move.step() == Step.PURGED || board.isErasing())
                                                && !board.has(CollectionBoard.Stage.UNDONE)
                                        ? earlierRetention(facts, move).or(() -> board.obstacle(settings.sites()))
                                        : move.waitingFor(),
                                board.has(CollectionBoard.Stage.ERASED)
                                        ? MoveStatus.Erasure.DONE
                                        : !isListed || board.hasEnded()
                                                ? MoveStatus.Erasure.NEVER
                                                : MoveStatus.Erasure.PENDING)));
    }

    private Optional<String> earlierRetention(TableFacts facts, MoveStatus move) {
        return facts.incarnationOf(move.order().rank())
                .flatMap(it -> earlierRetention(facts.table(), it, move.order()));
    }

    private Optional<String> earlierRetention(String table, TableIncarnation incarnation, Order collection) {
        return incarnation.stillRetained(settings.sites()).stream()
                .filter(it -> collection.rank().isAboveMakerOf(it.storage()))
                .findFirst()
                .map(it -> "the retention of the earlier copy %s to end, or `decant move expire %s %s`"
                        .formatted(it.storage(), table, it.by().moveId()));
    }

    /**
     * A storage's id names the order that made it. That order is among the facts until it has been filed in every site. Should the
     * catalog have lost both, the source stays unknown, since a table's status must not fail for good.
     */
    private CompletableFuture<MoveStatus> withTrueSource(TableFacts facts, OrderState move, MoveStatus status) {
        Optional<String> left = copyLeftBy(facts, move, status.from());
        if (left.isEmpty()) {
            return CompletableFuture.completedFuture(status);
        }
        String maker = OrderRank.makerOf(left.get());
        Optional<OrderState> known =
                facts.orders().filter(it -> it.order().moveId().equals(maker)).findFirst();
        return (known.isPresent() ? CompletableFuture.completedFuture(known) : history.find(facts.table(), maker))
                .thenApply(found -> found.flatMap(it -> it.order().target())
                        .map(status::from)
                        .orElse(status));
    }

    /** From the facts alone. */
    MoveStatus brief(TableFacts facts, OrderState move) {
        return ofMove(facts, facts.asShown(move, settings.sites()), List.of(), MoveProgress.UNMEASURED);
    }

    private MoveStatus ofMove(TableFacts facts, OrderState move, List<String> obstacles, MoveProgress measured) {
        List<String> hosts = settings.sitesOf(move.order().target().orElseThrow());
        boolean purged = move.isPurgedIn(purging(move));
        boolean driven = facts.isLatest(move.rank(), settings.sites());
        Storage from = from(facts, move).orElseThrow();
        Optional<String> left = copyLeftBy(facts, move, from);
        return new MoveStatus(
                facts.table(),
                move.order(),
                from,
                left.isEmpty(),
                move.step() == Step.PURGED && !purged ? Step.DROPPED : move.step(),
                !driven && !purged,
                driven && !purged && move.isPaused(),
                move.order().terms().hold() && !move.isHeld(),
                isUndoable(facts, move, left.map(id -> new Storage(id, "", 1)).orElse(from)),
                wayBack(facts, move)
                        .filter(back -> isCancellable(facts, move, back))
                        .isPresent(),
                driven && !purged
                        ? waitingFor(
                                facts.table(), facts.incarnationOf(move.rank()).orElseThrow(), move, obstacles)
                        : Optional.empty(),
                measured.of(move, hosts),
                driven && !move.isPaused() && !move.isHeld()
                        ? measured.eta(move, hosts, ports.loop().wallMicros())
                        : Optional.empty(),
                move.confirmations(),
                settings.sites(),
                move.order().collects() ? MoveStatus.Erasure.PENDING : MoveStatus.Erasure.NEVER,
                move.order().unaskedBecause());
    }

    /** The storage that was primary before the order. Empty if the order is no move. */
    static Optional<Storage> from(TableFacts facts, OrderState move) {
        return facts.incarnationOf(move.rank())
                .filter(incarnation -> !isPruned(move, incarnation))
                .flatMap(incarnation -> incarnation.sourceOf(move).filter(it -> !isRemnant(it, move, incarnation)))
                .or(move.order()::from)
                .filter(from -> !move.order().isDeletion() && move.order().kind() != Order.Kind.EXPIRY);
    }

    /**
     * Where a cancel of the move would take the table. Never to a copy whose sites are all retired. If a cancel has stayed on such a
     * copy, it is the whole mirror that it left.
     */
    Optional<Storage> wayBack(TableFacts facts, OrderState move) {
        Stream<Storage> left = facts
                .incarnationOf(move.rank())
                .flatMap(it -> it.below(move.rank()))
                .map(TableIncarnation::top)
                .filter(cancelled -> move.order().kind() == Order.Kind.CANCEL && cancelled.reached(Step.COPIED))
                .flatMap(cancelled -> cancelled.order().target())
                .stream();
        return Stream.concat(from(facts, move).stream(), left)
                .filter(it -> !settings.sitesOf(it).isEmpty())
                .findFirst();
    }

    /** Once both copies have expired, the orders below may be a part of what was pruned, and the move's own word counts. */
    private static boolean isRemnant(Storage source, OrderState move, TableIncarnation incarnation) {
        return incarnation.hasExpired(source)
                && move.order().from().filter(incarnation::hasExpired).isPresent();
    }

    /** Rollbacks are pruned from between other orders, so the nearest one below need not be the one before it. */
    private static boolean isPruned(OrderState move, TableIncarnation incarnation) {
        return incarnation.top().rank().isAbove(move.rank())
                && incarnation.find(move.rank()).isEmpty();
    }

    /**
     * An order that has crossed a promotion names a wrong source: a cancel names its own target. Once that promotion is pruned,
     * only the order's confirmations give the id of the copy that it left. Empty if there is no such other copy.
     */
    private static Optional<String> copyLeftBy(TableFacts facts, OrderState move, Storage from) {
        List<String> swept = move.confirmations().stream()
                .filter(it -> (it.step() == Step.MIRRORING || it.step() == Step.COPIED)
                        && !it.primary().isEmpty())
                .map(Fact.Confirmed::primary)
                .toList();
        boolean isWrong = move.order().targets(from) || (!swept.contains(from.id()) && !isUndoable(facts, move, from));
        return swept.stream().filter(id -> isWrong && !id.equals(from.id())).findFirst();
    }

    static boolean isUndoable(TableFacts facts, OrderState move, Storage from) {
        return facts.current()
                .filter(incarnation ->
                        incarnation.number() == move.rank().incarnation() && !incarnation.hasExpired(from))
                .isPresent();
    }

    /** What {@link MoveCommands#cancel} would answer to a call with an idempotency key. */
    private static boolean isCancellable(TableFacts facts, OrderState move, Storage back) {
        return facts.current()
                .filter(incarnation -> undoes(incarnation.top(), move, back)
                        || (isUndoable(facts, move, back) && !mayBeLateRepeat(incarnation, move, back, true)))
                .isPresent();
    }

    /** Not a batch's cancel, until every site has found that it is not void: the move may have been promoted elsewhere. */
    static boolean undoes(OrderState later, OrderState move, Storage back) {
        return later.order().targets(back)
                && (!later.order().isCancelByBatch()
                        || later.reached(Step.MIRRORING)
                        || later.rank().equals(move.rank()));
    }

    /** A repeat that comes late must not undo a move that was ordered after the first cancel. */
    static boolean mayBeLateRepeat(TableIncarnation incarnation, OrderState move, Storage back, boolean onlyOnce) {
        // A cancel of a cancel asks for nothing, as the table was there already. It must not come to mean something.
        if (move.order().targets(back)) {
            return true;
        }
        boolean movedSince = false;
        for (OrderState later : incarnation.orders()) {
            if (later.rank().isAbove(move.rank()) && undoes(later, move, back)) {
                return onlyOnce || movedSince;
            }
            movedSince |= later.rank().isAbove(move.rank()) && later.order().kind() == Order.Kind.MOVE;
        }
        // It did ask for nothing once, if the promotion that it raced has surfaced since.
        return movedSince && move.order().kind() == Order.Kind.CANCEL;
    }

    private Optional<String> waitingFor(
            String table, TableIncarnation incarnation, OrderState move, List<String> obstacles) {
        OrderState top = incarnation.top();
        MoveStateMachine machine = MoveStateMachine.of(settings);
        long now = ports.loop().wallMicros();
        NextAction action = machine.retentionOf(incarnation, move, now).orElseGet(() -> machine.next(incarnation, now));
        if (action instanceof NextAction.AwaitResume) {
            return Optional.of("an operator to resume it");
        }
        if (action instanceof NextAction.AwaitRelease) {
            return Optional.of("an operator to promote it");
        }
        if (action instanceof NextAction.AwaitRetention retention) {
            return Optional.of("the old copy's retention to end, "
                    + (retention.untilMicros() > now
                            ? "at " + Instant.ofEpochSecond(retention.untilMicros() / 1_000_000)
                            : "by the time that this site's movers have counted"));
        }
        if (action instanceof NextAction.AwaitClocks clocks) {
            return Optional.of("the old copy's retention to end by the clocks of " + String.join(", ", clocks.sites()));
        }
        List<Storage> others = incarnation.copiesBeforeCollecting(settings.sites());
        if (!others.isEmpty()) {
            return earlierRetention(table, incarnation, top.order())
                    .or(() -> Optional.of("the table's other copy %s to be purged%s"
                            .formatted(others.get(0), obstacles.isEmpty() ? "" : ": " + String.join("; ", obstacles))));
        }
        if (top.step() == Step.QUEUED && obstacles.isEmpty()) {
            return Optional.of("its turn among the moves to placement "
                    + PlacementName.shorten(top.order().target().orElseThrow().placement()));
        }
        // A site that is cut off can leave no note, and is the one that most needs naming.
        List<String> silent = top.awaited(settings.sites()).stream()
                .filter(site -> top.step() != Step.QUEUED
                        && (top.step() != Step.CONSISTENT || !action.equals(new NextAction.Confirm(Step.PROMOTED))))
                .filter(site -> obstacles.stream().noneMatch(note -> WaitReasons.isFrom(site, note)))
                .toList();
        List<String> waits = new ArrayList<>(obstacles);
        if (!silent.isEmpty()) {
            // Sites that only wait for those hold nothing up, so they are not named beside them.
            waits.replaceAll(note -> Stream.of(StepExecutor.OTHER_SITES, StepExecutor.OTHER_SITES_MIRRORING)
                    .filter(note::startsWith)
                    .findFirst()
                    .orElse(note));
            waits.add(0, String.join(", ", silent) + " to " + taskOf(top.step()));
        }
        return waits.isEmpty() ? Optional.empty() : Optional.of(String.join("; ", waits));
    }

    private static String taskOf(Step step) {
        return switch (step) {
            case CREATED -> "finish the copy";
            case MIRRORING -> "finish the sweep";
            case COPIED -> "compare the sites";
            case DROPPED -> "check that the table has all that its old copies hold";
            case PURGED -> "finish the purge";
            default -> "confirm \"" + step + "\"";
        };
    }
}
