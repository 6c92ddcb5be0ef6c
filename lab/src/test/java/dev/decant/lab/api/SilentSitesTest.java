package dev.decant.lab.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.mover.config.Limits;
import dev.decant.mover.config.PlacementRegistry;
import dev.decant.mover.config.Settings;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.sites.SiteRegistry;
import dev.decant.protocol.support.PeriodicTask;
import dev.decant.server.json.Json;
import dev.decant.server.monitoring.ProcessHealth;
import dev.decant.server.monitoring.RequestMetrics;
import dev.decant.server.monitoring.SiteReports;
import dev.decant.sim.World;
import dev.decant.sim.machine.Machine;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the sites' reports tell: which is silent, whatever its clock shows, and which still runs the last release. */
class SilentSitesTest {
    private static final List<String> SITES = List.of("east", "west");

    private final World world = World.small(1, SITES);

    @ParameterizedTest
    @ValueSource(ints = {-3600, -40, 0, 3600})
    void aSiteIsSilentOnlyOnceItsReportsHaveStopped(int secondsAhead) {
        SiteReports here = reportsOn(world.boot("server", "east"));
        Machine mover = world.boot("mover", "west");
        mover.clocks().stepWall(Duration.ofSeconds(secondsAhead).toNanos());
        SiteReports there = reportsOn(mover);
        new PeriodicTask(portsOf(mover), () -> SiteReports.EVERY, () -> there.publish(List.of())).start();

        world.runFor(Duration.ofSeconds(10));
        assertThat(world.await(here.silentAmong(List.of("west")))).isEmpty();

        mover.crash();
        world.runFor(Duration.ofSeconds(35));
        assertThat(world.await(here.silentAmong(List.of("west")))).containsExactly("west");
    }

    @Test
    void aSiteIsUpgradedOnlyOnceNoProcessOfTheLastReleaseReports() {
        SiteReports here = reportsOn(world.boot("server", "east"));
        Machine mover = world.boot("mover", "west");
        SiteReports there = reportsOn(mover);
        PeriodicTask reporting = new PeriodicTask(
                portsOf(mover), () -> SiteReports.EVERY, () -> there.processes().thenCompose(there::publish));
        record Beat(
                ProcessHealth.Who who,
                long atMillis,
                boolean ready,
                double requestsPerSecond,
                double readP99Millis,
                double writeP99Millis,
                double moveMbPerSecond) {}
        ProcessHealth.Who who = new ProcessHealth.Who("west-s1", "server", "http://west-s1");

        store(
                mover,
                MetadataPartition.everywhere("site-reports"),
                "west",
                new SiteReports.Report(0, List.of(), List.of()));
        store(
                mover,
                MetadataPartition.ofSite("pulse").keptFor(Duration.ofMinutes(10)),
                "west-s1/0000000a",
                new Beat(who, 0, true, 0, 0, 0, 0));
        world.runFor(Duration.ofSeconds(10));
        assertThatThrownBy(() -> world.await(here.requireUpgraded()))
                .hasMessageContaining("a mover in west still runs");

        reporting.start();
        world.runFor(Duration.ofSeconds(10));
        assertThatThrownBy(() -> world.await(here.requireUpgraded()))
                .hasMessageContaining("west-s1 in west still runs");

        SimpleMeterRegistry meters = new SimpleMeterRegistry();
        new ProcessHealth(portsOf(mover), who, () -> true, new RequestMetrics(meters), () -> 0, meters).start();
        world.runFor(Duration.ofSeconds(10));
        assertThatNoException().isThrownBy(() -> world.await(here.requireUpgraded()));
    }

    private void store(Machine machine, MetadataPartition partition, String key, Record value) {
        world.await(portsOf(machine)
                .metadata()
                .write(partition, List.of(new MetadataRow(key, 1, Json.writeStored(value)))));
    }

    private SiteReports reportsOn(Machine machine) {
        Ports ports = portsOf(machine);
        Settings settings = new Settings(
                new SiteRegistry(ports, Limits.STANDARD, SITES.get(machine.site()), SITES),
                machine.toString(),
                Duration.ofSeconds(10),
                new PlacementRegistry(ports, Limits.STANDARD, List.of()),
                Limits.STANDARD);
        return new SiteReports(ports, settings, List::of);
    }

    private Ports portsOf(Machine machine) {
        return world.ports(machine, (event, subject, detail) -> {});
    }
}
