package dev.decant.lab.faults.scenario;

import dev.decant.cluster.ClusterProcess;
import dev.decant.cluster.ClusterProcess.Role;
import dev.decant.lab.faults.Logs;
import dev.decant.lab.faults.ScenarioLength;
import dev.decant.lab.faults.ScenarioRun;
import dev.decant.lab.faults.ScenarioTable;
import dev.decant.lab.load.Move;
import dev.decant.lab.load.RetryingCalls;
import dev.decant.lab.load.Stats;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Sites that hear each other late or never, and clocks that disagree. */
public final class Networks {

    private Networks() {}

    public static void lag(ScenarioRun trial) {
        lag(trial, Duration.ofSeconds(trial.form().of(8, 30)), trial.form().of(1, 3));
        if (trial.form() == ScenarioLength.LONG) {
            trial.endFaults();
            trial.sample();
            trial.cluster().delay(Duration.ofSeconds(60));
            trial.pass(0, 100);
            trial.expectServed("with the catalog 30 s behind as well", trial.sample(), 0.999);
        }
    }

    public static void longLag(ScenarioRun trial) {
        lag(trial, Duration.ofMinutes(10), 1);
    }

    /**
     * Documents cross between sites late while facts cross at once. One move is caught with two live storages, and one
     * is ordered during the lag. The destination's lag ends first, so the caught move, which retains nothing, purges its
     * source before other sites' writes to it have arrived.
     */
    private static void lag(ScenarioRun trial, Duration lag, int times) {
        ScenarioTable caught = trial.subject(0);
        ScenarioTable later = trial.subject(1);
        Move mirroring = startAndHoldAtMirroring(trial, caught);
        trial.sample();
        trial.cluster().lag("hot", lag);
        trial.cluster().lag("cold", lag);
        long began = System.nanoTime();
        trial.pass(2, 5);
        Logs logs = Logs.ofMovers(trial.cluster(), trial.lastSite());
        MoverPauses.resume(trial, trial.lastSite());
        Move ordered = later.start("cold", false);
        caught.await(mirroring, "copied");
        long found = logs.sweepsThatFoundRows(mirroring);
        trial.note(found + " sweeps carried rows to a lagging destination");
        trial.demand(found > 0, "no sweep carried rows to a lagging destination");

        RetryingCalls.sleep(lag.multipliedBy(times).plus(lag.dividedBy(10)).minusNanos(System.nanoTime() - began));
        for (Move move : List.of(caught.status(mirroring), later.status(ordered))) {
            trial.note("a move is " + move.state() + ", and waits for: " + move.waitingFor());
            trial.expect(move.isOver() || !move.waitingFor().isEmpty(), "a move does not say what it waits for");
        }
        trial.expectServed("during the lag", trial.sample(), 1);

        trial.cluster().lag("cold", Duration.ZERO);
        caught.await(mirroring, "purged");
        trial.cluster().lag("hot", Duration.ZERO);
        long ended = System.nanoTime();
        trial.rest();
        later.await(ordered, "purged");
        Duration took = Duration.ofNanos(System.nanoTime() - ended);
        trial.note("every move had ended %.1f s after the lag".formatted(took.toMillis() / 1e3));
        trial.demand(took.compareTo(Duration.ofMinutes(2)) < 0, "moves took over 2 minutes after the lag");
        trial.expectServed("after the lag", trial.sample(), 1);
        trial.resume();
    }

    private static Move startAndHoldAtMirroring(ScenarioRun trial, ScenarioTable subject) {
        List<Move> started = new ArrayList<>();
        MoverPauses.holdLastSiteAfterCreated(
                trial,
                () -> started.add(subject.in(trial.lastSite()).start("cold", false)),
                () -> List.of(subject.status(started.get(0))));
        return subject.await(started.get(0), "mirroring");
    }

    /** A site is cut off. It serves on, and moves wait for it and say so. */
    public static void cut(ScenarioRun trial) {
        String site = trial.lastSite();
        trial.pass(0, 30);
        trial.sample();
        trial.cluster().cut(site);
        ScenarioTable subject = trial.subject(0);
        Move move = subject.start("cold", false);
        trial.pass(10, 600);
        Move waiting = subject.await(
                move, "name the site that it waits for", now -> now.waitingFor().contains(site));
        trial.note("a move is " + waiting.state() + ", and waits for: " + waiting.waitingFor());
        trial.expect(!waiting.reached("mirroring"), "a move went on without " + site);
        Stats during = trial.sample();
        trial.expectServed("in the site that was cut off", during.in(site), 0.999);
        trial.expectServed("in all sites", during, 0.999);

        trial.cluster().heal();
        long healed = System.nanoTime();
        subject.await(move, "purged");
        trial.note("it was purged %.1f s after healing".formatted((System.nanoTime() - healed) / 1e9));
        trial.pass(0, 30);
        trial.expectServed("after healing", trial.sample(), 0.999);
    }

    /** Cuts come and go, some of them one-way, some too brief for Cassandra to notice and some long enough to lose bytes. */
    public static void flapping(ScenarioRun trial) {
        for (int round = 0; round < trial.form().of(6, 24); round++) {
            String cut = cutSomething(trial, round % 2 == 0);
            int seconds = round % 12 == 10 || round % 12 == 11
                    ? 35
                    : trial.random().nextInt(1, trial.form().of(3, 8));
            RetryingCalls.sleep(Duration.ofSeconds(seconds));
            trial.cluster().heal();
            trial.note(cut + " for " + seconds + " s");
            RetryingCalls.sleep(
                    Duration.ofMillis(trial.random().nextInt(200, trial.form().of(1500, 4000))));
        }
        trial.expectServed("while links flapped", trial.sample(), 0.999);
    }

    static String cutSomething(ScenarioRun trial, boolean oneWay) {
        String site = trial.sites().get(trial.random().nextInt(trial.sites().size()));
        if (!oneWay) {
            trial.cluster().cut(site);
            return site + " was cut off";
        }
        boolean mute = trial.random().nextBoolean();
        for (String other : trial.sites()) {
            trial.cluster().cutOneWay(mute ? site : other, mute ? other : site);
        }
        return site + (mute ? " could not be heard" : " could not hear");
    }

    /** Every server's and mover's clock is off by minutes, each differently, and jumps again and again. */
    public static void clocks(ScenarioRun trial) {
        int before = trial.operators().promoted();
        for (int round = trial.form().of(3, 10); round > 0; round--) {
            skewAll(trial);
            trial.pass(3, 12);
        }
        trial.note((trial.operators().promoted() - before) + " moves were promoted meanwhile");
        trial.expectServed("with clocks off by up to 10 minutes", trial.sample(), 0.999);
    }

    static void skewAll(ScenarioRun trial) {
        for (ClusterProcess member : trial.cluster().processes()) {
            if (member.role() != Role.STORAGE) {
                trial.cluster()
                        .skew(member.name(), Duration.ofSeconds(trial.random().nextInt(-600, 600)));
            }
        }
    }
}
