package dev.decant.lab.faults;

import dev.decant.lab.faults.scenario.ArchiveUnderFaults;
import dev.decant.lab.faults.scenario.BacklogScenarios;
import dev.decant.lab.faults.scenario.BackupsUnderFaults;
import dev.decant.lab.faults.scenario.BadDisks;
import dev.decant.lab.faults.scenario.CrashScenarios;
import dev.decant.lab.faults.scenario.CredentialChange;
import dev.decant.lab.faults.scenario.DestinationScenarios;
import dev.decant.lab.faults.scenario.DiskScenarios;
import dev.decant.lab.faults.scenario.Erasure;
import dev.decant.lab.faults.scenario.GhostPromotion;
import dev.decant.lab.faults.scenario.GivenUpNode;
import dev.decant.lab.faults.scenario.GrowingRing;
import dev.decant.lab.faults.scenario.LostRack;
import dev.decant.lab.faults.scenario.NetworkScenarios;
import dev.decant.lab.faults.scenario.NewMachines;
import dev.decant.lab.faults.scenario.OperatorsWeek;
import dev.decant.lab.faults.scenario.OrderedReads;
import dev.decant.lab.faults.scenario.Overload;
import dev.decant.lab.faults.scenario.PausedProcesses;
import dev.decant.lab.faults.scenario.PlantedDifferences;
import dev.decant.lab.faults.scenario.Rebalance;
import dev.decant.lab.faults.scenario.RoundsUnderFaults;
import dev.decant.lab.faults.scenario.SilentNode;
import dev.decant.lab.faults.scenario.SiteAddition;
import dev.decant.lab.faults.scenario.SiteReboot;
import dev.decant.lab.faults.scenario.SiteRetirement;
import dev.decant.lab.faults.scenario.Soak;
import dev.decant.lab.faults.scenario.SomeSites;
import dev.decant.lab.faults.scenario.StrandedWrites;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;

/** Every scenario, and the cluster that it needs. lab/README.md says what each shows. */
public enum Scenario {
    GHOST_PROMOTION(ScenarioClusterShape.REPLICAS, GhostPromotion::run),
    STALE_SERVERS(ScenarioClusterShape.RINGS, PausedProcesses::staleServers),
    LAG(ScenarioClusterShape.RINGS, NetworkScenarios::lag),
    LONG_LAG(ScenarioClusterShape.RINGS, NetworkScenarios::longLag),
    STRANDED(ScenarioClusterShape.RINGS, StrandedWrites::arrivingLate),
    STRANDED_LOST(ScenarioClusterShape.RINGS, StrandedWrites::lostOnTheWay),
    PLANTED(ScenarioClusterShape.RINGS, PlantedDifferences::run),
    KILL_EACH_STEP(ScenarioClusterShape.REPLICAS, CrashScenarios::atEachStep),
    LOST_LOGS(ScenarioClusterShape.REPLICAS, CrashScenarios::lostLogs),
    SITE_CRASH(ScenarioClusterShape.REPLICAS, CrashScenarios::wholeSite),
    WOKEN_MOVER(ScenarioClusterShape.RINGS, PausedProcesses::wokenMover),
    PAUSED_NODE(ScenarioClusterShape.REPLICAS, SilentNode::run),
    ROLLING_RESTART(ScenarioClusterShape.RINGS, CrashScenarios::rollingRestart),
    EMPTY_DISK(ScenarioClusterShape.REPLICAS, DiskScenarios::empty),
    OLD_DISK(ScenarioClusterShape.REPLICAS, DiskScenarios::old),
    FULL_DISK(ScenarioClusterShape.REPLICAS, DiskScenarios::full),
    BAD_DISKS(ScenarioClusterShape.REPLICAS, BadDisks::oneAtATime),
    BAD_DISKS_WIDE(ScenarioClusterShape.WIDE, BadDisks::oneAtATime),
    TWO_BAD_DISKS(ScenarioClusterShape.REPLICAS, BadDisks::twoAtOnce),
    TWO_BAD_DISKS_WIDE(ScenarioClusterShape.WIDE, BadDisks::twoAtOnce),
    REBALANCE(ScenarioClusterShape.WIDE, Rebalance::run),
    WEEK(ScenarioClusterShape.REPLICAS, OperatorsWeek::run),
    WEEK_WIDE(ScenarioClusterShape.WIDE, OperatorsWeek::runWide),
    DEAD_DESTINATION(ScenarioClusterShape.RINGS, DestinationScenarios::dead),
    FULL_DESTINATION(ScenarioClusterShape.RINGS, DestinationScenarios::full),
    CUT(ScenarioClusterShape.REPLICAS, NetworkScenarios::cut),
    RETIRE(ScenarioClusterShape.SPARE_SITE, SiteRetirement::run),
    BACKLOG(ScenarioClusterShape.REPLICAS, BacklogScenarios::backlog),
    RUSH(ScenarioClusterShape.REPLICAS, BacklogScenarios::rush),
    SITE_REBOOT(ScenarioClusterShape.REPLICAS, SiteReboot::run),
    READS(ScenarioClusterShape.REPLICAS, OrderedReads::run),
    FLAPPING(ScenarioClusterShape.RINGS, NetworkScenarios::flapping),
    CLOCKS(ScenarioClusterShape.RINGS, NetworkScenarios::clocks),
    SOME_SITES(ScenarioClusterShape.SITES, SomeSites::run),
    ADD_SITE(ScenarioClusterShape.SITES, SiteAddition::run),
    ROUNDS(ScenarioClusterShape.REPLICAS, RoundsUnderFaults::inEverySite),
    HOME(ScenarioClusterShape.REPLICAS, RoundsUnderFaults::atHome),
    ERASURE(ScenarioClusterShape.REPLICAS, Erasure::run),
    BACKUPS(ScenarioClusterShape.REPLICAS, BackupsUnderFaults::run),
    ARCHIVE(ScenarioClusterShape.ARCHIVE, ArchiveUnderFaults::run),
    ARCHIVE_ON_S3(ScenarioClusterShape.ARCHIVE_ON_S3, ArchiveUnderFaults::run),
    GROWING_RING(ScenarioClusterShape.RACKS, GrowingRing::run),
    NEW_MACHINES(ScenarioClusterShape.RACKS, NewMachines::run),
    GIVEN_UP_NODE(ScenarioClusterShape.RACKS, GivenUpNode::run),
    LOST_RACK(ScenarioClusterShape.IMPATIENT, LostRack::run),
    NEW_CREDENTIALS(ScenarioClusterShape.SECURE, CredentialChange::run),
    OVERLOAD(ScenarioClusterShape.REPLICAS, Overload::run),
    SOAK(ScenarioClusterShape.REPLICAS, Soak::run),
    SOAK_RINGS(ScenarioClusterShape.RINGS, Soak::run);

    public final ScenarioClusterShape layout;

    @SuppressWarnings("ImmutableEnumChecker") // a reference to a method
    final Consumer<ScenarioRun> script;

    Scenario(ScenarioClusterShape layout, Consumer<ScenarioRun> script) {
        this.layout = layout;
        this.script = script;
    }

    /**
     * The soaks, the long lag and the wide ones are only larger runs of other scenarios, so the short form leaves them
     * out. So it does new credentials, which restart a cluster of their own three times, the growing ring, which needs much data,
     * the lost rack, which needs twelve nodes, and the archive in a folder, which the one on S3 repeats.
     */
    public static List<Scenario> all(ScenarioLength form) {
        return List.of(values()).stream()
                .filter(each -> form == ScenarioLength.LONG
                        || (each != NEW_CREDENTIALS
                                && each != GROWING_RING
                                && each != ARCHIVE
                                && each != LOST_RACK
                                && each != LONG_LAG
                                && each != SOAK
                                && each != SOAK_RINGS
                                && each.layout != ScenarioClusterShape.WIDE))
                .toList();
    }

    /** A table that needs a dead ring is down with it, so there the other tables stay away from the destination. */
    List<String> placements() {
        if (this == SOME_SITES) {
            return List.of("hot", SomeSites.PLACEMENT);
        }
        return this == DEAD_DESTINATION || this == FULL_DESTINATION ? List.of("hot") : List.of("hot", "cold");
    }

    boolean needsMount() {
        return this == FULL_DISK || this == REBALANCE || this == WEEK_WIDE || this == FULL_DESTINATION;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
