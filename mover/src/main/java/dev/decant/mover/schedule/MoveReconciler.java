package dev.decant.mover.schedule;

import dev.decant.mover.catalog.BatchingDelay;
import dev.decant.mover.catalog.CatalogAccess;
import dev.decant.mover.config.Limits;
import dev.decant.mover.config.Settings;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.OrderState;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableFacts;
import dev.decant.protocol.catalog.TableIncarnation;
import dev.decant.protocol.move.MoveStateMachine;
import dev.decant.protocol.move.MoveTask;
import dev.decant.protocol.move.NextAction;
import dev.decant.protocol.move.StepExecutor;
import dev.decant.protocol.move.ViewChangeAnnouncer;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.support.Async;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** The shell around the planner: load a table's facts, ask what comes next, and do it. */
public final class MoveReconciler {
    /** A turn ends with how long the table may rest before its next, or with this for "until somebody asks". */
    static final Optional<Duration> NO_MORE = Optional.empty();

    static final Optional<Duration> AT_ONCE = Optional.of(Duration.ZERO);

    private final ProtocolLoop loop;
    private final List<String> sites;
    private final Limits limits;
    private final BatchingDelay batchingDelay;
    private final MoveStateMachine planner;
    private final CatalogAccess catalogAccess;
    private final ViewChangeAnnouncer announcer;
    private final StepExecutor steps;
    private final StepWatchdog watchdog;

    public MoveReconciler(
            ProtocolLoop loop,
            Settings settings,
            BatchingDelay batchingDelay,
            CatalogAccess catalogAccess,
            ViewChangeAnnouncer announcer,
            StepExecutor steps,
            StepWatchdog watchdog) {
        this.loop = loop;
        this.batchingDelay = batchingDelay;
        this.sites = settings.sites();
        this.limits = settings.limits();
        this.planner = new MoveStateMachine(settings.site(), settings.sites());
        this.catalogAccess = catalogAccess;
        this.announcer = announcer;
        this.steps = steps;
        this.watchdog = watchdog;
    }

    CompletableFuture<Optional<Duration>> take(TableJob job, AdmissionQueue admission, BooleanSupplier owned) {
        return catalogAccess.catalog().load(job.table()).thenCompose(facts -> {
            countRoom(facts, admission);
            List<MoveTask> turns = plan(job, facts);
            return !turns.isEmpty() && turns.get(0).action() instanceof NextAction.Admit
                    ? admit(job, turns, owned, admission)
                    : act(job, facts, turns, owned);
        });
    }

    private CompletableFuture<Optional<Duration>> act(
            TableJob job, TableFacts facts, List<MoveTask> turns, BooleanSupplier owned) {
        NextAction action =
                turns.isEmpty() ? new NextAction.Finished() : turns.get(0).action();
        job.setBusy(urgency(action) <= 1);
        if (!(action instanceof NextAction.Confirm)) {
            announcer.notice(facts, action instanceof NextAction.Finished || action instanceof NextAction.Close);
        }
        if (addsFacts(action)) {
            return workOnAll(job, turns, owned);
        }
        return action instanceof NextAction.Close
                ? close(job, turns)
                : CompletableFuture.completedFuture(turns.stream().findFirst().map(turn -> await(job, turn)));
    }

    /** Side by side: a name that was deleted and used again many times during a cut has as many lives to purge. */
    private CompletableFuture<Optional<Duration>> workOnAll(TableJob job, List<MoveTask> turns, BooleanSupplier owned) {
        job.setMayClose(true);
        List<MoveTask> due =
                turns.stream().filter(turn -> addsFacts(turn.action())).toList();
        return Async.map(due, turn -> watchdog.watch(job, turn, owned, perform(turn)))
                .thenApply(well -> well.contains(true)
                        ? AT_ONCE
                        : Optional.of(job.backOff(due.get(0).point())));
    }

    private static boolean addsFacts(NextAction action) {
        return action instanceof NextAction.Work
                && !(action instanceof NextAction.Admit || action instanceof NextAction.Close);
    }

    private CompletableFuture<Void> perform(MoveTask turn) {
        if (turn.action() instanceof NextAction.Reach reach) {
            return steps.reach(turn, reach.step());
        }
        if (turn.action() instanceof NextAction.EndRetention ended) {
            return steps.endRetention(turn, ended.ranks());
        }
        return turn.action() instanceof NextAction.ExpireSpared
                ? steps.expireSpared(turn)
                : steps.confirm(turn, turn.step());
    }

    /** While a move has no room, the name's deleted lives go on: their purge may be what makes room. */
    private CompletableFuture<Optional<Duration>> admit(
            TableJob job, List<MoveTask> turns, BooleanSupplier owned, AdmissionQueue admission) {
        MoveTask turn = turns.get(0);
        List<MoveTask> others = turns.subList(1, turns.size());
        boolean othersPress = !others.isEmpty() && urgency(others.get(0).action()) <= 1;
        return admission
                .ask(job.table(), turn.order())
                .exceptionallyCompose(failure -> othersPress
                        ? CompletableFuture.completedFuture(false)
                        : CompletableFuture.failedFuture(failure))
                .thenCompose(admitted -> {
                    job.setBusy(admitted);
                    if (admitted) {
                        return work(job, turn, owned, steps.reach(turn, Step.CREATED));
                    }
                    if (othersPress) {
                        return act(job, turn.facts(), others, owned);
                    }
                    announcer.notice(turn.facts(), false);
                    return CompletableFuture.completedFuture(Optional.of(await(job, turn)));
                })
                .exceptionallyCompose(failure -> work(job, turn, owned, CompletableFuture.failedFuture(failure)));
    }

    /** What each life of the table needs, the most pressing first. */
    private List<MoveTask> plan(TableJob job, TableFacts facts) {
        return facts.driven().stream()
                .map(incarnation -> new MoveTask(facts, incarnation, next(job, incarnation)))
                .filter(turn -> !(turn.action() instanceof NextAction.Finished))
                .filter(turn -> !(turn.action() instanceof NextAction.Close)
                        || job.mayClose()
                        || turn.incarnation().orders().size() > 1)
                .sorted(Comparator.comparingInt(turn -> urgency(turn.action())))
                .toList();
    }

    /** A wall clock that was set back must not keep an old copy for longer than this mover has itself seen it kept. */
    private NextAction next(TableJob job, TableIncarnation incarnation) {
        NextAction action = planner.next(incarnation, loop.wallMicros());
        return action instanceof NextAction.AwaitRetention retention && leftOf(job, incarnation, retention) <= 0
                ? new NextAction.EndRetention(List.of(retention.rank()))
                : action;
    }

    /** In milliseconds, by whichever clock says less. */
    private long leftOf(TableJob job, TableIncarnation incarnation, NextAction.AwaitRetention retention) {
        long byWallClock = (retention.untilMicros() - loop.wallMicros()) / 1000 + 1;
        return Math.min(
                byWallClock,
                retention
                        .length()
                        .minus(job.retainedFor(incarnation.top().rank()))
                        .toMillis());
    }

    private static int urgency(NextAction action) {
        if (action instanceof NextAction.Close) {
            return 2;
        }
        return action instanceof NextAction.Work ? 0 : action instanceof NextAction.AwaitSites ? 1 : 3;
    }

    /** A move takes up room from its admission until it is consistent, except while it is paused. */
    private void countRoom(TableFacts facts, AdmissionQueue admission) {
        Optional<OrderState> move = facts.current()
                .map(TableIncarnation::top)
                .filter(top -> top.order().kind() == Order.Kind.MOVE && planner.isHome(top))
                .filter(top -> !top.reached(Step.CONSISTENT) && !top.isPaused());
        if (move.isEmpty()) {
            admission.leave(facts.table());
        } else if (move.get().reached(Step.CREATED)) {
            admission.underWay(facts.table(), move.get().order());
        }
    }

    private CompletableFuture<Optional<Duration>> work(
            TableJob job, MoveTask turn, BooleanSupplier owned, CompletableFuture<Void> work) {
        job.setMayClose(true);
        return watchdog.watch(job, turn, owned, work)
                .thenApply(well -> well ? AT_ONCE : Optional.of(job.backOff(turn.point())));
    }

    private CompletableFuture<Optional<Duration>> close(TableJob job, List<MoveTask> turns) {
        List<MoveTask> finished = turns.stream()
                .filter(turn -> turn.action() instanceof NextAction.Close)
                .toList();
        return Async.forEach(finished, 1, this::close).thenApply(closed -> {
            job.setMayClose(false);
            return finished.size() == turns.size() ? NO_MORE : Optional.of(limits.firstRetry());
        });
    }

    /** The last confirmations may not have reached every site, and nobody would send them once the agenda is clear. */
    private CompletableFuture<Void> close(MoveTask turn) {
        return catalogAccess
                .catalog()
                .settle(turn.table())
                .thenCompose(facts -> catalogAccess.factWriter().prune(facts, turn.order(), sites))
                .thenCompose(pruned -> catalogAccess.indexes().leave(turn.table(), turn.order()));
    }

    private Duration await(TableJob job, MoveTask turn) {
        Duration backOff = job.backOff(turn.point());
        if (turn.action() instanceof NextAction.AwaitSites) {
            // In a crowd the other sites are slow for a good reason, and to ask again would only add to their work.

            if (job.isTimeToSend(
                    limits.sendAgainAfter().plus(batchingDelay.step().multipliedBy(3)))) {
                // Ours may not have reached them, or theirs us. Only the write gets through a one-way cut.
                Async.bestEffort(catalogAccess
                        .factWriter()
                        .sendAgain(job.table(), turn.incarnation().top()));
                Async.bestEffort(catalogAccess.catalog().settle(job.table()));
            }
            return backOff.plus(batchingDelay.step());
        }
        if (turn.action() instanceof NextAction.AwaitAdmission && job.isTimeToSend(limits.slowPoll())) {
            // An order whose write failed may have landed anywhere but at its home.
            Async.bestEffort(catalogAccess.catalog().settle(job.table()));
        }
        if (turn.action() instanceof NextAction.AwaitRetention retention) {
            return Duration.ofMillis(Math.max(
                    1,
                    Math.min(
                            leftOf(job, turn.incarnation(), retention),
                            limits.slowPoll().toMillis())));
        }
        if (turn.action() instanceof NextAction.AwaitClocks) {
            if (job.isTimeToSend(limits.sendAgainAfter())) {
                Async.bestEffort(catalogAccess.catalog().settle(job.table()));
            }
            return backOff;
        }
        return limits.slowPoll();
    }
}
