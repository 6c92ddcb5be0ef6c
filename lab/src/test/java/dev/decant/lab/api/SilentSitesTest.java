package dev.decant.lab.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.mover.config.Limits;
import dev.decant.mover.config.PlacementRegistry;
import dev.decant.mover.config.Settings;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.sites.SiteRegistry;
import dev.decant.protocol.support.PeriodicTask;
import dev.decant.server.monitoring.SiteReports;
import dev.decant.sim.World;
import dev.decant.sim.machine.Machine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the sites' reports tell: which is silent, whatever its clock shows. */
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

    private SiteReports reportsOn(Machine machine) {
        Ports ports = portsOf(machine);
        Settings settings = new Settings(
                new SiteRegistry(ports, Limits.STANDARD, SITES.get(machine.site()), SITES),
                machine.toString(),
                Duration.ofSeconds(10),
                new PlacementRegistry(ports, Limits.STANDARD),
                Limits.STANDARD);
        return new SiteReports(ports, settings, List::of);
    }

    private Ports portsOf(Machine machine) {
        return world.ports(machine, (event, subject, detail) -> {});
    }
}
