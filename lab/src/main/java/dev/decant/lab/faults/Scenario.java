package dev.decant.lab.faults;

import dev.decant.lab.faults.scenario.Backlogs;
import dev.decant.lab.faults.scenario.BadDisks;
import dev.decant.lab.faults.scenario.Crashes;
import dev.decant.lab.faults.scenario.CredentialChange;
import dev.decant.lab.faults.scenario.Destinations;
import dev.decant.lab.faults.scenario.Disks;
import dev.decant.lab.faults.scenario.GhostPromotion;
import dev.decant.lab.faults.scenario.Networks;
import dev.decant.lab.faults.scenario.Overload;
import dev.decant.lab.faults.scenario.PausedProcesses;
import dev.decant.lab.faults.scenario.PlantedDifferences;
import dev.decant.lab.faults.scenario.SilentNode;
import dev.decant.lab.faults.scenario.Soak;
import dev.decant.lab.faults.scenario.StrandedWrites;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;

/** Every scenario, and the cluster that it needs. docs/guarantees.md says what each shows. */
public enum Scenario {
    GHOST_PROMOTION(Layout.REPLICAS, GhostPromotion::run),
    STALE_SERVERS(Layout.RINGS, PausedProcesses::staleServers),
    LAG(Layout.RINGS, Networks::lag),
    LONG_LAG(Layout.RINGS, Networks::longLag),
    STRANDED(Layout.RINGS, StrandedWrites::withHints),
    STRANDED_NO_HINTS(Layout.RINGS_WITHOUT_HINTS, StrandedWrites::withoutHints),
    PLANTED(Layout.RINGS_WITHOUT_HINTS, PlantedDifferences::run),
    KILL_EACH_STEP(Layout.REPLICAS, Crashes::atEachStep),
    LOST_HINTS(Layout.REPLICAS, Crashes::lostHints),
    SITE_CRASH(Layout.REPLICAS, Crashes::wholeSite),
    WOKEN_MOVER(Layout.RINGS, PausedProcesses::wokenMover),
    PAUSED_NODE(Layout.REPLICAS, SilentNode::run),
    ROLLING_RESTART(Layout.RINGS, Crashes::rollingRestart),
    EMPTY_DISK(Layout.REPLICAS, Disks::empty),
    OLD_DISK(Layout.REPLICAS, Disks::old),
    FULL_DISK(Layout.REPLICAS, Disks::full),
    BAD_DISKS(Layout.REPLICAS, BadDisks::oneAtATime),
    BAD_DISKS_WIDE(Layout.WIDE, BadDisks::oneAtATime),
    TWO_BAD_DISKS(Layout.REPLICAS, BadDisks::twoAtOnce),
    TWO_BAD_DISKS_WIDE(Layout.WIDE, BadDisks::twoAtOnce),
    DEAD_DESTINATION(Layout.RINGS, Destinations::dead),
    FULL_DESTINATION(Layout.RINGS, Destinations::full),
    CUT(Layout.REPLICAS, Networks::cut),
    BACKLOG(Layout.REPLICAS, Backlogs::backlog),
    RUSH(Layout.REPLICAS, Backlogs::rush),
    FLAPPING(Layout.RINGS, Networks::flapping),
    CLOCKS(Layout.RINGS, Networks::clocks),
    NEW_CREDENTIALS(Layout.SECURE, CredentialChange::run),
    OVERLOAD(Layout.REPLICAS, Overload::run),
    SOAK(Layout.REPLICAS, Soak::run),
    SOAK_RINGS(Layout.RINGS, Soak::run);

    final Layout layout;

    @SuppressWarnings("ImmutableEnumChecker") // a reference to a method
    final Consumer<ScenarioRun> script;

    Scenario(Layout layout, Consumer<ScenarioRun> script) {
        this.layout = layout;
        this.script = script;
    }

    /**
     * The soaks, the long lag and the wide ones are only larger runs of other scenarios, so the short form leaves them
     * out. So it does new credentials, which restart a cluster of their own three times.
     */
    public static List<Scenario> all(ScenarioLength form) {
        return List.of(values()).stream()
                .filter(each -> form == ScenarioLength.LONG
                        || (each != NEW_CREDENTIALS
                                && each != LONG_LAG
                                && each != SOAK
                                && each != SOAK_RINGS
                                && each.layout != Layout.WIDE))
                .toList();
    }

    /** A table that needs a dead ring is down with it, so there the other tables stay away from the destination. */
    List<String> placements() {
        return this == DEAD_DESTINATION || this == FULL_DESTINATION ? List.of("hot") : List.of("hot", "cold");
    }

    boolean needsMount() {
        return this == FULL_DISK || this == FULL_DESTINATION;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
