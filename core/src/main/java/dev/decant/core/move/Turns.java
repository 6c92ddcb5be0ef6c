package dev.decant.core.move;

import dev.decant.core.Limits;
import dev.decant.core.Settings;
import dev.decant.core.catalog.Books;
import dev.decant.core.catalog.Facts;
import dev.decant.core.catalog.Life;
import dev.decant.core.catalog.Order;
import dev.decant.core.catalog.Standing;
import dev.decant.core.catalog.Step;
import dev.decant.core.flow.Async;
import dev.decant.core.flow.Crowd;
import dev.decant.core.port.Loop;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** The shell around the planner: load a table's facts, ask what comes next, and do it. */
public final class Turns {
    /** A turn ends with how long the table may rest before its next, or with this for "until somebody asks". */
    static final Optional<Duration> NO_MORE = Optional.empty();

    static final Optional<Duration> AT_ONCE = Optional.of(Duration.ZERO);

    private final Loop loop;
    private final List<String> sites;
    private final Limits limits;
    private final Crowd crowd;
    private final Planner planner;
    private final Books books;
    private final Announcer announcer;
    private final Steps steps;
    private final Overseer overseer;

    public Turns(
            Loop loop,
            Settings settings,
            Crowd crowd,
            Books books,
            Announcer announcer,
            Steps steps,
            Overseer overseer) {
        this.loop = loop;
        this.crowd = crowd;
        this.sites = settings.sites();
        this.limits = settings.limits();
        this.planner = new Planner(settings.site(), settings.sites());
        this.books = books;
        this.announcer = announcer;
        this.steps = steps;
        this.overseer = overseer;
    }

    CompletableFuture<Optional<Duration>> take(Job job, Admission admission, BooleanSupplier owned) {
        return books.catalog().load(job.table()).thenCompose(facts -> {
            countRoom(facts, admission);
            List<Turn> turns = plan(job, facts);
            return !turns.isEmpty() && turns.get(0).action() instanceof Action.Admit
                    ? admit(job, turns, owned, admission)
                    : act(job, facts, turns, owned);
        });
    }

    private CompletableFuture<Optional<Duration>> act(Job job, Facts facts, List<Turn> turns, BooleanSupplier owned) {
        Action action = turns.isEmpty() ? new Action.Finished() : turns.get(0).action();
        job.setBusy(urgency(action) <= 1);
        if (!(action instanceof Action.Confirm)) {
            announcer.notice(facts, action instanceof Action.Finished || action instanceof Action.Close);
        }
        if (addsFacts(action)) {
            return workOnAll(job, turns, owned);
        }
        return action instanceof Action.Close
                ? close(job, turns)
                : CompletableFuture.completedFuture(turns.stream().findFirst().map(turn -> await(job, turn)));
    }

    /** Side by side: a name that was deleted and used again many times during a cut has as many lives to purge. */
    private CompletableFuture<Optional<Duration>> workOnAll(Job job, List<Turn> turns, BooleanSupplier owned) {
        job.setMayClose(true);
        List<Turn> due = turns.stream().filter(turn -> addsFacts(turn.action())).toList();
        return Async.map(due, turn -> overseer.watch(job, turn, owned, perform(turn)))
                .thenApply(well -> well.contains(true)
                        ? AT_ONCE
                        : Optional.of(job.backOff(due.get(0).point())));
    }

    private static boolean addsFacts(Action action) {
        return action instanceof Action.Work && !(action instanceof Action.Admit || action instanceof Action.Close);
    }

    private CompletableFuture<Void> perform(Turn turn) {
        if (turn.action() instanceof Action.Reach reach) {
            return steps.reach(turn, reach.step());
        }
        if (turn.action() instanceof Action.EndRetention ended) {
            return steps.endRetention(turn, ended.ranks());
        }
        return turn.action() instanceof Action.ExpireSpared
                ? steps.expireSpared(turn)
                : steps.confirm(turn, turn.step());
    }

    /** While a move has no room, the name's deleted lives go on: their purge may be what makes room. */
    private CompletableFuture<Optional<Duration>> admit(
            Job job, List<Turn> turns, BooleanSupplier owned, Admission admission) {
        Turn turn = turns.get(0);
        List<Turn> others = turns.subList(1, turns.size());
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
    private List<Turn> plan(Job job, Facts facts) {
        return facts.driven().stream()
                .map(life -> new Turn(facts, life, next(job, life)))
                .filter(turn -> !(turn.action() instanceof Action.Finished))
                .filter(turn -> !(turn.action() instanceof Action.Close)
                        || job.mayClose()
                        || turn.life().orders().size() > 1)
                .sorted(Comparator.comparingInt(turn -> urgency(turn.action())))
                .toList();
    }

    /** A wall clock that was set back must not keep an old copy for longer than this mover has itself seen it kept. */
    private Action next(Job job, Life life) {
        Action action = planner.next(life, loop.wallMicros());
        return action instanceof Action.AwaitRetention retention && leftOf(job, life, retention) <= 0
                ? new Action.EndRetention(List.of(retention.rank()))
                : action;
    }

    /** In milliseconds, by whichever clock says less. */
    private long leftOf(Job job, Life life, Action.AwaitRetention retention) {
        long byWallClock = (retention.untilMicros() - loop.wallMicros()) / 1000 + 1;
        return Math.min(
                byWallClock,
                retention.length().minus(job.retainedFor(life.top().rank())).toMillis());
    }

    private static int urgency(Action action) {
        if (action instanceof Action.Close) {
            return 2;
        }
        return action instanceof Action.Work ? 0 : action instanceof Action.AwaitSites ? 1 : 3;
    }

    /** A move takes up room from its admission until it is consistent, except while it is paused. */
    private void countRoom(Facts facts, Admission admission) {
        Optional<Standing> move = facts.current()
                .map(Life::top)
                .filter(top -> top.order().kind() == Order.Kind.MOVE && planner.isHome(top))
                .filter(top -> !top.reached(Step.CONSISTENT) && !top.isPaused());
        if (move.isEmpty()) {
            admission.leave(facts.table());
        } else if (move.get().reached(Step.CREATED)) {
            admission.underWay(facts.table(), move.get().order());
        }
    }

    private CompletableFuture<Optional<Duration>> work(
            Job job, Turn turn, BooleanSupplier owned, CompletableFuture<Void> work) {
        job.setMayClose(true);
        return overseer.watch(job, turn, owned, work)
                .thenApply(well -> well ? AT_ONCE : Optional.of(job.backOff(turn.point())));
    }

    private CompletableFuture<Optional<Duration>> close(Job job, List<Turn> turns) {
        List<Turn> finished = turns.stream()
                .filter(turn -> turn.action() instanceof Action.Close)
                .toList();
        return Async.forEach(finished, 1, this::close).thenApply(closed -> {
            job.setMayClose(false);
            return finished.size() == turns.size() ? NO_MORE : Optional.of(limits.firstRetry());
        });
    }

    /** The last confirmations may not have reached every site, and nobody would send them once the agenda is clear. */
    private CompletableFuture<Void> close(Turn turn) {
        return books.catalog()
                .settle(turn.table())
                .thenCompose(facts -> books.clerk().prune(facts, turn.order(), sites))
                .thenCompose(pruned -> books.indexes().leave(turn.table(), turn.order()));
    }

    private Duration await(Job job, Turn turn) {
        Duration backOff = job.backOff(turn.point());
        if (turn.action() instanceof Action.AwaitSites) {
            // In a crowd the other sites are slow for a good reason, and to ask again would only add to their work.

            if (job.isTimeToSend(limits.sendAgainAfter().plus(crowd.step().multipliedBy(3)))) {
                // Ours may not have reached them, or theirs us. Only the write gets through a one-way cut.
                Async.bestEffort(
                        books.clerk().sendAgain(job.table(), turn.life().top()));
                Async.bestEffort(books.catalog().settle(job.table()));
            }
            return backOff.plus(crowd.step());
        }
        if (turn.action() instanceof Action.AwaitAdmission && job.isTimeToSend(limits.slowPoll())) {
            // An order whose write failed may have landed anywhere but at its home.
            Async.bestEffort(books.catalog().settle(job.table()));
        }
        if (turn.action() instanceof Action.AwaitRetention retention) {
            return Duration.ofMillis(Math.max(
                    1,
                    Math.min(
                            leftOf(job, turn.life(), retention),
                            limits.slowPoll().toMillis())));
        }
        if (turn.action() instanceof Action.AwaitClocks) {
            if (job.isTimeToSend(limits.sendAgainAfter())) {
                Async.bestEffort(books.catalog().settle(job.table()));
            }
            return backOff;
        }
        return limits.slowPoll();
    }
}
