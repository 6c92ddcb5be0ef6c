package dev.decant.lab.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.port.Ports;
import dev.decant.server.access.AuditLog;
import dev.decant.sim.World;
import dev.decant.sim.store.Backend;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The audit record on the simulator's store. */
class AuditLogTest {
    private final World world = World.small(1, List.of("east", "west"));
    private final Ports ports = boot("east");
    private final AuditLog east = new AuditLog(ports.loop(), ports.metadata());
    private final Ports others = boot("west");
    private final AuditLog west = new AuditLog(others.loop(), others.metadata());

    private Ports boot(String site) {
        return world.ports(world.boot("server-in-" + site, site), (event, subject, detail) -> {});
    }

    @Test
    void whatWasDoneIsListedWhateverItsServersClockShowed() {
        List<AuditLog.Entry> entries =
                List.of(record(east, 900), record(east, 15), record(east, 0), record(east, -400));

        AuditLog.Page first = world.await(east.ofAll("", 1));
        assertThat(first.entries()).isEqualTo(entries.subList(0, 1));
        assertThat(world.await(east.ofAll(first.next(), 10)).entries()).isEqualTo(entries.subList(1, 4));
    }

    @Test
    void aStorageNodesClockEndsNoEntry() {
        long yearsMicros = Duration.ofDays(3650).toNanos() / 1000;
        world.nodes().setClocksAhead(-yearsMicros);
        AuditLog.Entry entry = record(east, 0);
        world.nodes().setClocksAhead(yearsMicros);
        world.runFor(Duration.ofMinutes(1));

        assertThat(world.await(east.ofAll("", 10)).entries()).containsExactly(entry);
        assertThat(world.await(east.ofTable("t", "", 10)).entries()).containsExactly(entry);
    }

    @Test
    void whatALongCutKeptFromASiteReachesItsTablesRecordToo() {
        world.backend().cutOff(1, true, true);
        List<AuditLog.Entry> entries = List.of(record(west, 15), record(west, 0), record(west, -30));
        world.runFor(Duration.ofMinutes(1));
        world.backend().heal();
        world.runFor(Duration.ofMinutes(1));

        assertThat(world.await(east.ofAll("", 10)).entries()).isEqualTo(entries);
        assertThat(world.await(east.ofTable("t", "", 10)).entries()).isEqualTo(entries);
    }

    @Test
    void whatALongCutKeptFromASiteReachesItWhileAThirdIsDead() {
        World three = World.small(1, List.of("east", "west", "south"));
        List<AuditLog> logs = Stream.of("east", "west")
                .map(site -> three.ports(three.boot("server-in-" + site, site), (event, subject, detail) -> {}))
                .map(it -> new AuditLog(it.loop(), it.metadata()))
                .toList();
        three.nodes().killRing(Backend.CATALOG, 2);
        three.backend().cutOff(1, true, true);
        three.await(logs.get(1).record(entry(0)));
        three.runFor(Duration.ofMinutes(1));
        three.backend().cutOff(1, false, false);
        three.runFor(Duration.ofMinutes(15));

        assertThat(three.await(logs.get(0).ofAll("", 10)).entries()).hasSize(1);
    }

    private AuditLog.Entry record(AuditLog log, int daysAhead) {
        AuditLog.Entry entry = entry(daysAhead);
        world.await(log.record(entry));
        return entry;
    }

    private AuditLog.Entry entry(int daysAhead) {
        Instant at = Instant.ofEpochMilli(ports.loop().wallMicros() / 1000).plus(Duration.ofDays(daysAhead));
        return new AuditLog.Entry(at, "alice", "DELETE /v1/tables/t", "t", "", null, "id", "server");
    }
}
