package dev.decant.sim;

import dev.decant.protocol.support.Async;
import dev.decant.sim.machine.Answers;
import dev.decant.sim.machine.Machine;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/** A server or a mover of a deployment: one name, and the latest of its runs. */
public final class SimulatedProcess<R> {
    private final World world;
    private final String name;
    private final String site;
    private final Function<Machine, R> starter;
    private Machine machine;
    private R role;
    private AtomicInteger unanswered;
    private boolean hadClockErred;

    SimulatedProcess(World world, String name, String site, Function<Machine, R> starter) {
        this.world = world;
        this.name = name;
        this.site = site;
        this.starter = starter;
        boot();
    }

    public Machine machine() {
        return machine;
    }

    public R role() {
        return role;
    }

    public int site() {
        return machine.site();
    }

    /** Has the process make the call on its loop. There is no answer while it is paused, and none if it crashes. */
    public <T> CompletableFuture<T> ask(Function<R, CompletableFuture<T>> call) {
        R asked = role;
        CompletableFuture<T> answer = new CompletableFuture<>();
        AtomicInteger open = unanswered;
        open.incrementAndGet();
        Async.whenEnded(answer, (result, failure) -> open.decrementAndGet());
        machine.accept(() -> Async.whenEnded(Async.call(() -> call.apply(asked)), (result, failure) -> {
            if (failure == null) {
                answer.complete(result);
                return;
            }
            Answers.reportIfBug(failure);
            answer.completeExceptionally(Async.cause(failure));
        }));
        return answer;
    }

    /** How many calls its latest run has yet to answer. */
    public int unanswered() {
        return unanswered.get();
    }

    /** In any of its runs. */
    public boolean hasClockErred() {
        return hadClockErred || machine.clocks().hasErred();
    }

    /** Starts a new run, if the last one is over. */
    public void restart() {
        if (machine.isCrashed()) {
            hadClockErred = hasClockErred();
            boot();
            world.trace().note(this, () -> "starts again");
        }
    }

    /** Ends whatever ails it, but for its clocks. */
    public void recover() {
        restart();
        machine.wake();
        machine.setLink(Machine.Link.UP);
    }

    private void boot() {
        unanswered = new AtomicInteger();
        machine = world.boot(name, site);
        role = starter.apply(machine);
    }

    @Override
    public String toString() {
        return name;
    }
}
