package dev.decant.lab.faults.scenario;

import dev.decant.cluster.ClusterProcess;
import dev.decant.cluster.ClusterProcess.Role;
import dev.decant.cluster.ClusterShape;
import dev.decant.lab.faults.ProcessLogs;
import dev.decant.lab.faults.ScenarioLength;
import dev.decant.lab.faults.ScenarioRun;
import dev.decant.lab.faults.ScenarioTable;
import dev.decant.lab.load.Move;
import dev.decant.lab.load.RetryingCalls;
import dev.decant.lab.load.Stats;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Sites that hear each other late or never, and clocks that disagree. */
public final class NetworkScenarios {
    private static final Duration AGREE_WITHIN = Duration.ofMinutes(1);

    private NetworkScenarios() {}

    public static void lag(ScenarioRun run) {
        lag(run, Duration.ofSeconds(run.form().of(8, 30)), run.form().of(1, 3));
        if (run.form() == ScenarioLength.LONG) {
            run.endFaults();
            run.sample();
            run.cluster().delay(Duration.ofSeconds(60));
            run.pass(0, 100);
            run.expectServed("with the catalog 30 s behind as well", run.sample(), 0.999);
        }
    }

    public static void longLag(ScenarioRun run) {
        lag(run, Duration.ofMinutes(10), 1);
    }

    /**
     * Documents cross between sites late while facts cross at once. One move is caught with two live storages, and one
     * is ordered during the lag. The destination's lag ends first, so the caught move, which retains nothing, purges its
     * source before other sites' writes to it have arrived.
     */
    private static void lag(ScenarioRun run, Duration lag, int times) {
        ScenarioTable caught = run.subject(0);
        ScenarioTable later = run.subject(1);
        Move mirroring = startAndHoldAtMirroring(run, caught);
        run.sample();
        run.cluster().lag("hot", lag);
        run.cluster().lag("cold", lag);
        long began = System.nanoTime();
        run.pass(2, 5);
        ProcessLogs logs = ProcessLogs.ofMovers(run.cluster(), run.lastSite());
        MoverPauses.resume(run, run.lastSite());
        Move ordered = later.start("cold", false);
        caught.await(mirroring, "copied");
        long found = logs.sweepsThatFoundRows(mirroring);
        run.note(found + " sweeps carried rows to a lagging destination");
        run.demand(found > 0, "no sweep carried rows to a lagging destination");

        RetryingCalls.sleep(lag.multipliedBy(times).plus(lag.dividedBy(10)).minusNanos(System.nanoTime() - began));
        for (Move move : List.of(caught.status(mirroring), later.status(ordered))) {
            run.note("a move is " + move.state() + ", and waits for: " + move.waitingFor());
            run.expect(move.isOver() || !move.waitingFor().isEmpty(), "a move does not say what it waits for");
        }
        run.expectServed("during the lag", run.sample(), 1);

        run.cluster().lag("cold", Duration.ZERO);
        caught.await(mirroring, "purged");
        run.cluster().lag("hot", Duration.ZERO);
        long ended = System.nanoTime();
        run.rest();
        later.await(ordered, "purged");
        Duration took = Duration.ofNanos(System.nanoTime() - ended);
        run.note("every move had ended %.1f s after the lag".formatted(took.toMillis() / 1e3));
        run.demand(took.compareTo(Duration.ofMinutes(2)) < 0, "moves took over 2 minutes after the lag");
        run.expectServed("after the lag", run.sample(), 1);
        run.resume();
    }

    private static Move startAndHoldAtMirroring(ScenarioRun run, ScenarioTable subject) {
        List<Move> started = new ArrayList<>();
        MoverPauses.holdLastSiteAfterCreated(
                run,
                () -> started.add(subject.in(run.lastSite()).start("cold", false)),
                () -> List.of(subject.status(started.get(0))));
        return subject.await(started.get(0), "mirroring");
    }

    /** A site is cut off. It serves on, and moves wait for it and say so. */
    public static void cut(ScenarioRun run) {
        String site = run.lastSite();
        run.pass(0, 30);
        run.sample();
        run.cluster().cut(site);
        ScenarioTable subject = run.subject(0);
        Move move = subject.start("cold", false);
        run.pass(10, 600);
        Move waiting = subject.await(
                move, "name the site that it waits for", now -> now.waitingFor().contains(site));
        run.note("a move is " + waiting.state() + ", and waits for: " + waiting.waitingFor());
        run.expect(!waiting.reached("mirroring"), "a move went on without " + site);
        Stats during = run.sample();
        run.expectServed("in the site that was cut off", during.in(site), 0.999);
        run.expectServed("in all sites", during, 0.999);

        run.cluster().heal();
        long healed = System.nanoTime();
        // On a thread of its own, so that neither wait gives the other more time.
        CompletableFuture<Duration> agreement =
                CompletableFuture.supplyAsync(() -> timeToAgree(run), task -> new Thread(task).start());
        subject.await(move, "purged");
        run.note("it was purged %.1f s after healing".formatted((System.nanoTime() - healed) / 1e9));
        run.pass(0, 30);
        run.expectServed("after healing", run.sample(), 0.999);
        run.note("the sites were known to agree %.1f s after healing"
                .formatted(agreement.join().toMillis() / 1e3));
        run.demand(agreement.join().compareTo(AGREE_WITHIN) <= 0, "the sites took over a minute to agree");
    }

    /** Until the cluster says that every site has all that was acknowledged before this call. */
    private static Duration timeToAgree(ScenarioRun run) {
        Instant began = Instant.now();
        for (String placement : ClusterShape.PLACEMENTS) {
            run.await(
                    "the sites to agree", () -> run.load().agreedUpTo(placement).isAfter(began));
        }
        return Duration.between(began, Instant.now());
    }

    /** Cuts come and go, some of them one-way, some too brief to end a connection and some long enough to lose bytes. */
    public static void flapping(ScenarioRun run) {
        for (int round = 0; round < run.form().of(6, 24); round++) {
            String cut = cutSomething(run, round % 2 == 0);
            int seconds = round % 12 == 10 || round % 12 == 11
                    ? 35
                    : run.random().nextInt(1, run.form().of(3, 8));
            RetryingCalls.sleep(Duration.ofSeconds(seconds));
            run.cluster().heal();
            run.note(cut + " for " + seconds + " s");
            RetryingCalls.sleep(
                    Duration.ofMillis(run.random().nextInt(200, run.form().of(1500, 4000))));
        }
        run.expectServed("while links flapped", run.sample(), 0.999);
    }

    static String cutSomething(ScenarioRun run, boolean oneWay) {
        String site = run.sites().get(run.random().nextInt(run.sites().size()));
        if (!oneWay) {
            run.cluster().cut(site);
            return site + " was cut off";
        }
        boolean mute = run.random().nextBoolean();
        for (String other : run.sites()) {
            run.cluster().cutOneWay(mute ? site : other, mute ? other : site);
        }
        return site + (mute ? " could not be heard" : " could not hear");
    }

    /** Every server's and mover's clock is off by minutes, each differently, and jumps again and again. */
    public static void clocks(ScenarioRun run) {
        int before = run.operators().promoted();
        for (int round = run.form().of(3, 10); round > 0; round--) {
            skewAll(run);
            run.pass(3, 12);
        }
        run.note((run.operators().promoted() - before) + " moves were promoted meanwhile");
        run.expectServed("with clocks off by up to 10 minutes", run.sample(), 0.999);
    }

    static void skewAll(ScenarioRun run) {
        for (ClusterProcess member : run.cluster().processes()) {
            if (member.role() != Role.STORAGE) {
                run.cluster()
                        .skew(member.name(), Duration.ofSeconds(run.random().nextInt(-600, 600)));
            }
        }
    }
}
