package dev.decant.lab.faults.scenario;

import dev.decant.cluster.ClusterProcess;
import dev.decant.cluster.ClusterProcess.Role;
import dev.decant.lab.faults.ProcessLogs;
import dev.decant.lab.faults.ScenarioRun;
import dev.decant.lab.faults.ScenarioTable;
import dev.decant.lab.history.Verb;
import dev.decant.lab.load.Client;
import dev.decant.lab.load.Move;
import dev.decant.lab.load.Op;
import dev.decant.lab.load.RetryingCalls;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Processes that stop for a while, and then carry on with what they believed. */
public final class PausedProcesses {

    /** The states in which a move waits for the sites or an operator. Only mirroring and promoted have a handshake. */
    static final List<String> STEPS =
            List.of("created", "mirroring", "copied", "consistent", "promoted", "expired", "dropped");

    private PausedProcesses() {}

    /** In each site a server is paused or isolated as a move is at some step, and comes back after the purge. */
    public static void staleServers(ScenarioRun run) {
        for (int round = run.form().of(2, 8); round > 0; round--) {
            shortPause(run, round % 2);
        }
        int turn = 0;
        for (String step : run.form().of(List.of("created", "promoted"), STEPS)) {
            List<ClusterProcess> pausedOnes = new ArrayList<>();
            ProcessLogs logs = new ProcessLogs(run.cluster());
            run.demand(run.catchMoveIn(step), "no move was seen at " + step);
            List<String> states = run.operators().latest().stream()
                    .map(Move::state)
                    .distinct()
                    .toList();
            for (String site : run.sites()) {
                ClusterProcess server =
                        run.cluster().processes(Role.SERVER, site).get(turn % 2);
                Consumer<String> silence =
                        (turn + pausedOnes.size()) % 2 == 0 ? run.cluster()::pause : run.cluster()::isolate;
                silence.accept(server.name());
                pausedOnes.add(server);
            }
            ScenarioTable subject = run.subject(turn++ % 2);
            subject.await(subject.start(turn % 4 < 2 ? "cold" : "hot", false), "purged");
            run.expect(!logs.events("handshake-outwaited").isEmpty(), "no handshake had to outwait a lease");
            wake(run, pausedOnes);
            run.note("servers slept from moves at %s until after a purge; %s".formatted(states, run.sample()));
        }
    }

    /** Long enough for a move, but not for a lease to lapse: only the handshake keeps these servers from being stale. */
    private static void shortPause(ScenarioRun run, int which) {
        List<ClusterProcess> nappers = run.sites().stream()
                .map(site -> run.cluster().processes(Role.SERVER, site).get(which))
                .toList();
        Duration shortPause = run.faultCluster().lease().multipliedBy(2).dividedBy(3);
        ScenarioTable subject = run.subject(which);
        ProcessLogs logs = new ProcessLogs(run.cluster());
        Move move = subject.start("hot", false);
        nappers.forEach(server -> run.cluster().pause(server.name()));
        RetryingCalls.sleep(shortPause);
        wake(run, nappers);
        run.pass(1, 2);
        Duration waited = logs.longestHandshake();
        run.note("in a pause of %d ms, a handshake waited %d ms".formatted(shortPause.toMillis(), waited.toMillis()));
        run.demand(waited.compareTo(shortPause.dividedBy(2)) >= 0, "no handshake waited for a napping server");
        subject.await(move, "purged");
    }

    /** Requests wait in the paused servers' sockets, and are the first that they see on waking. */
    private static void wake(ScenarioRun run, List<ClusterProcess> pausedOnes) {
        List<CompletableFuture<?>> waiting = new ArrayList<>();
        pausedOnes.forEach(server -> waiting.addAll(askOfEveryTable(run, server)));
        RetryingCalls.sleep(Duration.ofMillis(200));
        run.endFaults();
        waiting.forEach(CompletableFuture::join);
    }

    private static List<CompletableFuture<?>> askOfEveryTable(ScenarioRun run, ClusterProcess server) {
        Client client = run.load().clients().get(run.sites().indexOf(server.site()));
        List<CompletableFuture<?>> answers = new ArrayList<>();
        for (int table = 0; table < run.load().tables().size(); table++) {
            // The first keys are always changing. The others are not, so that no later write hides a lost one.
            for (int key : List.of(0, 1, 18, 19)) {
                answers.add(client.send(
                        new Op(key % 2 == 0 ? Verb.GET : Verb.PUT, table, key), Optional.of(URI.create(server.url()))));
            }
        }
        return answers;
    }

    /** A mover of each site stops in the middle of its work, and wakes when that move is long cancelled and purged. */
    public static void wokenMover(ScenarioRun run) {
        int turn = 0;
        for (String step : run.form()
                .of(
                        List.of("created"),
                        List.of("created", "created", "mirroring", "mirroring", "copied", "consistent"))) {
            int which = turn++ % 2;
            List<ScenarioTable> subjects = List.of(run.subject(0), run.subject(1));
            List<Move> moves = subjects.stream()
                    .map(subject -> subject.start("cold", true))
                    .toList();
            Move caught = subjects.get(0).await(moves.get(0), step);
            run.sites()
                    .forEach(site -> run.cluster()
                            .pause(run.cluster()
                                    .processes(Role.MOVER, site)
                                    .get(which)
                                    .name()));
            List<Move> cancels = List.of(
                    subjects.get(0).cancel(moves.get(0)), subjects.get(1).cancel(moves.get(1)));
            subjects.get(0).await(cancels.get(0), "purged");
            subjects.get(1).await(cancels.get(1), "purged");
            Move later = subjects.get(0).await(subjects.get(0).start("hot", false), "purged");
            run.endFaults();
            run.note("movers slept from " + caught.state() + " through a cancel, its purge and a further move");
            run.pass(3, 8);
            run.expect(subjects.get(0).status(later).isOver(), "a woken mover disturbed a finished move");
        }
    }
}
