package dev.decant.core.move;

import dev.decant.core.Event;
import dev.decant.core.Limits;
import dev.decant.core.Settings;
import dev.decant.core.catalog.Books;
import dev.decant.core.catalog.Facts;
import dev.decant.core.catalog.Order;
import dev.decant.core.catalog.Standing;
import dev.decant.core.catalog.Step;
import dev.decant.core.copy.Crew;
import dev.decant.core.flow.Async;
import dev.decant.core.flow.Gate;
import dev.decant.core.flow.Routine;
import dev.decant.core.port.Ports;
import dev.decant.core.row.CorruptRow;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Gives each table that this mover owns one turn after another: load its facts, ask the planner, act. It keeps nothing
 * that the facts do not say, so another mover can take over at any point.
 */
public final class Mover {
    /** How often a long turn looks up from its work. */
    private static final Duration GLANCE = Duration.ofSeconds(1);

    private static final int GLANCES_PER_LOAD = 10;
    private static final Optional<Duration> AT_ONCE = Optional.of(Duration.ZERO);

    private final Ports ports;
    private final Limits limits;
    private final Books books;
    private final Crew crew;
    private final Announcer announcer;
    private final Steps steps;
    private final Planner planner;
    private final Notes notes;
    private final Admission admission;
    private final Gate turns;
    private final Map<String, Job> jobs = new LinkedHashMap<>();
    private int busy;
    private boolean stopped;

    public Mover(Ports ports, Settings settings, Books books, Crew crew, Announcer announcer, Steps steps) {
        this.ports = ports;
        this.limits = settings.limits();
        this.books = books;
        this.crew = crew;
        this.announcer = announcer;
        this.steps = steps;
        this.planner = new Planner(settings.site(), settings.sites());
        this.notes = new Notes(ports, settings);
        this.admission = new Admission(limits, this::wake);
        this.turns = new Gate(limits::turnsAtOnce);
    }

    public void stop() {
        stopped = true;
    }

    /** Has the table looked at soon, if it is this mover's. */
    void wake(String table) {
        if (owns(table)) {
            jobs.computeIfAbsent(table, Job::new).wake();
        }
    }

    /** Like {@link #wake}, unless this entry of the agenda is being seen to. False if the table had no job. */
    boolean wakeFor(String table, String agendaKey) {
        boolean had = jobs.containsKey(table);
        if (owns(table)) {
            jobs.computeIfAbsent(table, Job::new).listed(agendaKey);
        }
        return had;
    }

    /** For when news was lost. */
    void wakeThoseAwaitingSites() {
        jobs.values().stream().filter(job -> job.busy).toList().forEach(Job::wake);
    }

    /** Whether any table is about to move on, so that news is worth having at once. */
    boolean isBusy() {
        return busy > 0;
    }

    boolean owns(String table) {
        return !stopped && crew.owns(table);
    }

    /** The latest life with work to do, or else the one whose wait is the shortest. */
    private Optional<Turn> plan(Facts facts, boolean mayClose) {
        return facts.driven().stream()
                .map(life ->
                        new Turn(facts, life, planner.next(life, ports.loop().wallMicros())))
                .filter(turn -> !(turn.action() instanceof Action.Finished))
                .filter(turn -> !(turn.action() instanceof Action.Close)
                        || mayClose
                        || turn.life().orders().size() > 1)
                .min(Comparator.comparingInt(turn -> urgency(turn.action())));
    }

    private static int urgency(Action action) {
        if (action instanceof Action.Confirm || action instanceof Action.Hold) {
            return 0;
        }
        return action instanceof Action.AwaitSites ? 1 : action instanceof Action.Work ? 2 : 3;
    }

    /** One table that needs attention. A turn's result is when to look again, or empty for "not unless woken". */
    private final class Job {
        final String table;
        String agendaKey = "";
        boolean mayClose;
        boolean running;
        boolean woken;
        boolean busy;
        long sleeps;
        String noted = "";

        /** What the job has been stuck at since that time, if anything. */
        List<Object> stuckAt = List.of();

        long stuckSince;
        long sentAt;

        Job(String table) {
            this.table = table;
        }

        void listed(String key) {
            if (key.compareTo(agendaKey) > 0) {
                agendaKey = key;
                mayClose = true;
                wake();
            }
        }

        void wake() {
            woken = true;
            if (!running) {
                running = true;
                ports.loop().execute(() -> turns.pass(this::takeTurn).whenComplete(this::ended));
            }
        }

        CompletableFuture<Optional<Duration>> takeTurn() {
            woken = false;
            if (!owns(table)) {
                return CompletableFuture.completedFuture(Optional.empty());
            }
            return books.catalog().load(table).thenCompose(facts -> {
                Optional<Turn> turn = plan(facts, mayClose);
                setBusy(turn.isPresent() && urgency(turn.get().action()) <= 1);
                count(facts);
                if (turn.isEmpty() || !(turn.get().action() instanceof Action.Confirm)) {
                    announcer.notice(facts, turn.isEmpty() || turn.get().action() instanceof Action.Close);
                }
                return turn.map(this::act).orElse(CompletableFuture.completedFuture(Optional.empty()));
            });
        }

        /** A move takes up room from its admission until its promotion, except while it waits for an operator. */
        void count(Facts facts) {
            Optional<Standing> move = facts.current()
                    .map(life -> life.top())
                    .filter(top -> top.order().kind() == Order.Kind.MOVE && planner.isHome(top))
                    .filter(top -> !top.reached(Step.CONSISTENT) && !top.isPaused());
            if (move.isEmpty()) {
                admission.leave(table);
            } else if (move.get().reached(Step.CREATED)) {
                admission.underWay(table, move.get().order());
            }
        }

        CompletableFuture<Optional<Duration>> act(Turn turn) {
            Action action = turn.action();
            if (action instanceof Action.Confirm confirm) {
                return work(turn, steps.confirm(turn, confirm.step()));
            }
            if (action instanceof Action.Admit && admission.ask(table, turn.order())) {
                setBusy(true);
                return work(turn, steps.confirm(turn, Step.CREATED));
            }
            if (action instanceof Action.Hold) {
                return work(turn, steps.reach(turn, Step.CONSISTENT));
            }
            if (action instanceof Action.Close) {
                return close(turn);
            }
            return CompletableFuture.completedFuture(Optional.of(await(turn)));
        }

        /** Closes every finished life that is still on the agenda, then looks once more for other work. */
        CompletableFuture<Optional<Duration>> close(Turn turn) {
            List<Turn> finished = turn.facts().driven().stream()
                    .map(life -> new Turn(
                            turn.facts(), life, planner.next(life, ports.loop().wallMicros())))
                    .filter(it -> it.action() instanceof Action.Close)
                    .toList();
            return Async.forEach(finished, 1, steps::close).thenApply(closed -> {
                mayClose = false;
                return finished.size() == turn.facts().driven().size()
                        ? Optional.empty()
                        : Optional.of(limits.firstRetry());
            });
        }

        CompletableFuture<Optional<Duration>> work(Turn turn, CompletableFuture<Void> work) {
            mayClose = true;
            glance(turn, work, 1);
            return work.handle((done, failure) -> {
                if (failure == null || !turn.isWanted()) {
                    noted = "";
                    return AT_ONCE;
                }
                Throwable cause = Async.cause(failure);
                Routine.reportIfBug(ports, turn.subject(), cause);
                Event event = cause instanceof CorruptRow ? Event.CORRUPT_ROW : Event.STEP_FAILED;
                ports.witness().saw(event, turn.subject(), turn.step() + ": " + cause.getMessage());
                note(turn, String.valueOf(cause.getMessage()));
                announcer.notice(turn.facts(), false);
                return Optional.of(backOff(turn));
            });
        }

        /** A long copy must still notice a cancel or a pause, and say what it waits for. */
        void glance(Turn turn, CompletableFuture<Void> work, int count) {
            ports.loop().after(GLANCE, () -> {
                if (work.isDone()) {
                    return;
                }
                boolean slowGlance = count % GLANCES_PER_LOAD == 0;
                String obstacle = turn.obstacle().orElse("");
                if (obstacle.isEmpty() ? slowGlance && !noted.isEmpty() : slowGlance || !obstacle.equals(noted)) {
                    note(turn, obstacle);
                }
                if (!owns(table)) {
                    turn.abandon();
                } else if (woken || slowGlance) {
                    woken = false;
                    books.catalog().load(table).thenAccept(facts -> reconsider(turn, facts));
                }
                glance(turn, work, count + 1);
            });
        }

        void reconsider(Turn turn, Facts facts) {
            announcer.notice(facts, false);
            boolean stands = facts.isDriven(turn.order().rank())
                    && !facts.lifeOf(turn.order().rank()).orElseThrow().top().isPaused();
            if (!stands) {
                turn.abandon();
            }
        }

        void note(Turn turn, String text) {
            noted = text;
            notes.post(turn, text);
        }

        Duration await(Turn turn) {
            Duration backOff = backOff(turn);
            if (turn.action() instanceof Action.AwaitSites) {
                if (isTimeToSend(limits.sendAgainAfter())) {
                    // Ours may not have reached them, or theirs us. Only the write gets through a one-way cut.
                    Async.bestEffort(books.clerk().sendAgain(table, turn.life().top()));
                    Async.bestEffort(books.catalog().settle(table));
                }
                return backOff;
            }
            if (turn.action() instanceof Action.AwaitAdmission && isTimeToSend(limits.slowPoll())) {
                // An order whose write failed may have landed anywhere but at its home.
                Async.bestEffort(books.catalog().settle(table));
            }
            if (turn.action() instanceof Action.AwaitRetention retention) {
                long left = retention.untilMicros() - ports.loop().wallMicros();
                return Duration.ofMillis(
                        Math.max(1, Math.min(left / 1000 + 1, limits.slowPoll().toMillis())));
            }
            return limits.slowPoll();
        }

        boolean isTimeToSend(Duration every) {
            long now = ports.loop().nanos();
            boolean due = now - sentAt >= every.toNanos();
            sentAt = due ? now : sentAt;
            return due;
        }

        Duration backOff(Turn turn) {
            return backOff(
                    List.of(turn.order().rank(), turn.step(), turn.action().getClass()));
        }

        /** As long again as the job has been stuck at the same point. */
        Duration backOff(List<Object> point) {
            long now = ports.loop().nanos();
            if (!point.equals(stuckAt)) {
                stuckAt = point;
                stuckSince = now;
                sentAt = now;
            }
            long stuck = Math.max(now - stuckSince, limits.firstRetry().toNanos());
            return Duration.ofNanos(Math.min(stuck, limits.lastRetry().toNanos()));
        }

        void ended(Optional<Duration> rest, Throwable failure) {
            running = false;
            if (failure != null) {
                Routine.reportIfBug(ports, table, failure);
            }
            Optional<Duration> next = failure == null ? rest : Optional.of(backOff(List.of("the catalog")));
            long sleep = ++sleeps;
            if (next.equals(AT_ONCE) || (woken && failure == null)) {
                wake();
            } else if (next.isPresent()) {
                ports.loop().after(next.get(), () -> {
                    if (sleeps == sleep && !running) {
                        wake();
                    }
                });
            } else {
                setBusy(false);
                jobs.remove(table);
                admission.leave(table);
            }
        }

        void setBusy(boolean now) {
            Mover.this.busy += (now ? 1 : 0) - (busy ? 1 : 0);
            busy = now;
        }
    }
}
