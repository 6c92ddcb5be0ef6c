package dev.decant.lab.faults.scenario;

import dev.decant.cluster.ClusterProcess;
import dev.decant.cluster.ClusterProcess.Role;
import dev.decant.lab.faults.ProcessLogs;
import dev.decant.lab.faults.ScenarioLength;
import dev.decant.lab.faults.ScenarioRun;
import dev.decant.lab.load.Move;
import dev.decant.lab.load.RetryingCalls;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Writes that only one site has when their table moves. No node restarts and nobody asks for a repair, so nothing warns
 * the cluster that its sites differ. Each case moves two tables: one retains nothing, and one the default.
 */
public final class StrandedWrites {

    private static final Duration LAG = Duration.ofSeconds(25);
    private static final Duration FOR_LONG = Duration.ofMinutes(10);
    private static final Duration SENT_WITHIN = Duration.ofMillis(500);
    private static final Duration READABLE_WITHIN = Duration.ofSeconds(30);

    private final ScenarioRun run;
    private final boolean arrives;

    private StrandedWrites(ScenarioRun run, boolean arrives) {
        this.run = run;
        this.arrives = arrives;
    }

    public static void arrivingLate(ScenarioRun run) {
        StrandedWrites script = new StrandedWrites(run, true);
        script.onTwoTables("early", moves -> script.lagBeforeTheMove(moves, false));
        if (run.form() == ScenarioLength.LONG) {
            script.onTwoTables("paused", moves -> script.lagBeforeTheMove(moves, true));
        }
        script.onTwoTables("late", script::lagDuringTheHandshake);
    }

    /** The bytes that the lag holds are lost, without a restart that would give it away. */
    public static void lostOnTheWay(ScenarioRun run) {
        StrandedWrites script = new StrandedWrites(run, false);
        script.onTwoTables("paused", moves -> script.lagBeforeTheMove(moves, true));
        if (run.form() == ScenarioLength.LONG) {
            script.onTwoTables("early", moves -> script.lagBeforeTheMove(moves, false));
        }
        script.onTwoTables("late", script::lagDuringTheHandshake);
    }

    private void onTwoTables(String name, Consumer<List<WatchedMove>> script) {
        String prefix = (arrives ? "stranded-" : "lost-") + name;
        try (WatchedMove purging = new WatchedMove(run, prefix + "-purging", Optional.of("0s"));
                WatchedMove retaining = new WatchedMove(run, prefix + "-retaining", Optional.empty())) {
            List<WatchedMove> moves = List.of(purging, retaining);
            script.accept(moves);
            run.endFaults();
            moves.forEach(move -> move.settleWithin(run.limit(READABLE_WITHIN)));
        }
    }

    /** The source lags, the first site writes, the tables move, and then the lag ends. */
    private void lagBeforeTheMove(List<WatchedMove> moves, boolean pauseAServer) {
        String first = run.sites().get(0);
        moves.forEach(move -> move.startTrafficIn(run.sites()));
        lag(List.of("hot"), arrives ? LAG : FOR_LONG);
        write(moves, first);
        moves.forEach(move -> move.start(first, false));
        watch(moves, Duration.ofSeconds(6));
        Move waiting = moves.get(0).status();
        run.note("as the lag ends a move is " + waiting.state() + ", and waits for: " + waiting.waitingFor());

        ProcessLogs logs = new ProcessLogs(run.cluster());
        ClusterProcess server =
                run.cluster().processes(Role.SERVER, run.lastSite()).get(0);
        if (pauseAServer) {
            run.cluster().pause(server.name());
        }
        run.cluster().lag("hot", Duration.ZERO);
        long ended = System.nanoTime();
        // On a thread of its own, so that no wait or audit below gives the writes more time.
        CompletableFuture<Void> due = new CompletableFuture<Void>()
                .completeOnTimeout(null, run.limit(READABLE_WITHIN).toNanos(), TimeUnit.NANOSECONDS);
        CompletableFuture<Long> read = due.thenApplyAsync(
                now -> {
                    moves.forEach(WatchedMove::auditBatch);
                    return System.nanoTime();
                },
                task -> new Thread(task).start());
        if (pauseAServer) {
            // It is woken before the audits, which would wait for it.
            run.await(
                    "a handshake to outwait the paused server",
                    () -> moves.stream().anyMatch(move -> move.status().isConfirmed("mirroring", server.site())));
            run.cluster().resume(server.name());
            run.expect(!logs.events("handshake-outwaited").isEmpty(), "no handshake had to outwait a lease");
        }
        watch(moves, run.limit(READABLE_WITHIN).minusNanos(System.nanoTime() - ended));
        due.complete(null);
        run.note("read everywhere %.1f s after the lag".formatted((read.join() - ended) / 1e9));
        moves.forEach(move -> run.await("a move to be consistent", move::auditIfConsistent));
        moves.forEach(WatchedMove::awaitEnd);
    }

    /**
     * Both rings begin to lag after every site has confirmed {@code created}, and the last site writes before it has
     * confirmed {@code mirroring}. The source lags to the end, so only comparing the sites' mirrors can carry those writes.
     */
    private void lagDuringTheHandshake(List<WatchedMove> moves) {
        String last = run.lastSite();
        MoverPauses.holdLastSiteAfterCreated(
                run,
                () -> moves.forEach(move -> move.start(last, true)),
                () -> moves.stream().map(WatchedMove::status).toList());
        moves.forEach(
                move -> run.await("a move to be mirroring", () -> move.status().reached("mirroring")));
        lag(List.of("hot", "cold"), FOR_LONG);
        moves.forEach(move -> move.startTrafficIn(List.of(last)));
        write(moves, last);
        run.expect(
                moves.stream().noneMatch(move -> move.status().isConfirmed("mirroring", last)),
                "the writes came after their site's handshake");

        ClusterProcess server = run.cluster().processes(Role.SERVER, last).get(0);
        run.cluster().pause(server.name());
        MoverPauses.resume(run, last);
        moves.forEach(
                move -> run.await("a move to be copied", () -> move.status().reached("copied")));
        run.cluster().resume(server.name());
        watch(moves, Duration.ofSeconds(run.form().of(5, 30)));
        Move waiting = moves.get(0).status();
        run.note("while both rings lag a move is " + waiting.state() + ", and waits for: " + waiting.waitingFor());
        run.expect(!waiting.waitingFor().isEmpty(), "the move does not say what it waits for");

        run.cluster().lag("cold", Duration.ZERO);
        long ended = System.nanoTime();
        boolean consistent = watch(moves, run.limit(READABLE_WITHIN));
        run.note("read everywhere %.1f s after the destination's lag".formatted((System.nanoTime() - ended) / 1e9));
        run.expect(consistent, "the moves were not consistent in time");
        moves.forEach(WatchedMove::promote);
        moves.forEach(WatchedMove::awaitEnd);
    }

    /** What a link holds arrives in the end, unless it is lost here. */
    private void write(List<WatchedMove> moves, String site) {
        moves.forEach(move -> move.writeIn(site));
        if (!arrives) {
            RetryingCalls.sleep(SENT_WITHIN);
            long before = run.cluster().lostBytes();
            run.cluster().loseWhatIsHeld();
            run.await("the lag's bytes to be lost", () -> run.cluster().lostBytes() > before);
        }
    }

    private void lag(List<String> rings, Duration lag) {
        rings.forEach(ring -> run.cluster().lag(ring, lag));
    }

    /** Until all the moves have been consistent, or for so long. */
    private static boolean watch(List<WatchedMove> moves, Duration time) {
        return RetryingCalls.await(
                time,
                () -> moves.stream()
                                .filter(WatchedMove::auditIfConsistent)
                                .toList()
                                .size()
                        == moves.size());
    }
}
