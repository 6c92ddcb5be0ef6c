package dev.decant.mover.schedule;

import dev.decant.mover.catalog.BatchingDelay;
import dev.decant.protocol.catalog.Catalog;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableFacts;
import dev.decant.protocol.move.MoveTask;
import dev.decant.protocol.move.ViewChangeAnnouncer;
import dev.decant.protocol.port.Event;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.row.CorruptRow;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.PeriodicTask;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Watches a task that takes long: a copy of hours must still notice a cancel or a pause, and say what it waits for. */
public final class StepWatchdog {
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

    /** Every so many checks the facts are loaded and the note is renewed, with or without a notification. */
    private static final int CHECKS_PER_RELOAD = 10;

    private final Ports ports;
    private final BatchingDelay batchingDelay;
    private final Catalog catalog;
    private final ViewChangeAnnouncer announcer;
    private final WaitReasons notes;

    public StepWatchdog(
            Ports ports,
            BatchingDelay batchingDelay,
            Catalog catalog,
            ViewChangeAnnouncer announcer,
            WaitReasons notes) {
        this.ports = ports;
        this.batchingDelay = batchingDelay;
        this.catalog = catalog;
        this.announcer = announcer;
        this.notes = notes;
    }

    /** Says whether the task ended well, was given up or goes on aside, as opposed to failing. */
    CompletableFuture<Boolean> watch(TableJob job, MoveTask task, BooleanSupplier owned, CompletableFuture<Void> work) {
        Watch watch = new Watch(job, task, owned, work);
        // Any task takes a few batched calls, and is not worth watching for that.
        watch.checkAfter(CHECK_INTERVAL.plus(batchingDelay.step()));
        Async.whenEnded(work, (done, failure) -> {
            boolean failed = failure != null && task.isWanted();
            if (failed) {
                report(task, Async.cause(failure));
            }
            if (!watch.turn.complete(!failed)) {
                job.takeBack(task);
            }
        });
        return watch.turn;
    }

    /** A purge may wait for a hold or a dead ring, and no other step of the table's name depends on it. */
    private static boolean mayGoOnAside(MoveTask task) {
        return task.step() == Step.PURGED
                || task.incarnation().isDeleted()
                || !task.facts().isDriven(task.order().rank());
    }

    private void report(MoveTask task, Throwable failure) {
        PeriodicTask.reportIfBug(ports, task.subject(), failure);
        Event event = failure instanceof CorruptRow ? Event.CORRUPT_ROW : Event.STEP_FAILED;
        ports.events().record(event, task.subject(), task.step() + ": " + failure.getMessage());
        notes.post(task, String.valueOf(failure.getMessage()));
        announcer.notice(task.facts(), false);
    }

    private final class Watch {
        final TableJob job;
        final MoveTask task;
        final BooleanSupplier owned;
        final CompletableFuture<Void> work;
        final CompletableFuture<Boolean> turn = new CompletableFuture<>();
        int checks;
        String noted = "";

        Watch(TableJob job, MoveTask task, BooleanSupplier owned, CompletableFuture<Void> work) {
            this.job = job;
            this.task = task;
            this.owned = owned;
            this.work = work;
        }

        void checkAfter(Duration time) {
            ports.loop().after(time, () -> {
                if (!work.isDone()) {
                    check(++checks % CHECKS_PER_RELOAD == 0);
                    checkAfter(CHECK_INTERVAL);
                }
            });
        }

        void check(boolean thorough) {
            String obstacle = task.obstacle().orElse("");
            if (thorough || (!obstacle.isEmpty() && !obstacle.equals(noted))) {
                noted = obstacle;
                notes.post(task, obstacle);
            }
            if (mayGoOnAside(task) && !turn.isDone()) {
                job.setAside(task);
                turn.complete(true);
            }
            if (!owned.getAsBoolean()) {
                task.abandon();
            } else if ((!turn.isDone() && job.takeWakeUp()) || thorough) {
                Async.detach(catalog.load(task.table())
                        .thenAccept(
                                facts -> reconsider(facts.forWorkOn(task.order().rank()))));
            }
        }

        void reconsider(TableFacts facts) {
            announcer.notice(facts, false);
            // Or the next mover would count all of this task's time again.
            job.retentions().count(facts);
            boolean stands = facts.isDriven(task.order().rank())
                    && !facts.incarnationOf(task.order().rank())
                            .orElseThrow()
                            .top()
                            .isPaused();
            if (!stands) {
                task.abandon();
            }
        }
    }
}
