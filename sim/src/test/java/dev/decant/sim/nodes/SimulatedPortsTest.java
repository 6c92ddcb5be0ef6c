package dev.decant.sim.nodes;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.protocol.port.Unavailable;
import dev.decant.sim.World;
import dev.decant.sim.machine.Machine;
import dev.decant.sim.store.Backend;
import dev.decant.sim.store.FaultRates;
import dev.decant.store.format.Group;
import dev.decant.store.format.ReplicaId;
import dev.decant.store.port.Disk;
import dev.decant.store.port.DiskBatch;
import dev.decant.store.port.Network;
import dev.decant.store.port.StoreLimits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The simulated disks and network are as bad as they claim, and no worse than their contracts. */
class SimulatedPortsTest {
    private static final ReplicaId REPLICA = new ReplicaId(Group.FIRST_DRAWN, "east", 0, 0);
    private static final byte[] NOTE = {7};

    private final World world = new World(
            1,
            List.of("east", "west"),
            new SimulatedStore.Shape(Map.of(Backend.CATALOG, 0), ofSeconds(10), StoreLimits.STANDARD));
    private final SimulatedStore store = world.nodes();
    private final Drive drive = new Drive(store, "disk", new Drive.Watcher() {});
    private Machine machine = world.boot("node", "east");

    @Test
    void aCrashKeepsAnyBeginningOfWhatWasNotSynced() {
        Set<List<Boolean>> kept = new HashSet<>();
        for (int key = 0; key < 120; key += 3) {
            Disk disk = restart();
            world.await(put(disk, key));
            put(disk, key + 1);
            put(disk, key + 2);
            Disk again = restart();
            kept.add(List.of(has(again, key), has(again, key + 1), has(again, key + 2)));
        }
        assertThat(kept)
                .containsExactlyInAnyOrder(
                        List.of(true, false, false), List.of(true, true, false), List.of(true, true, true));
    }

    @Test
    void aProofOutlivesAKillButNeitherAnOldDiskNorAReboot() {
        Disk disk = restart();
        Drive.Copy old = drive.copy();
        disk.vouch(NOTE);
        world.await(put(disk, 1));
        assertThat(restart().proof()).contains(NOTE);
        drive.putBack(old);
        disk = restart();
        assertThat(disk.proof()).isEmpty();
        assertThat(has(disk, 1)).isFalse();
        disk.vouch(NOTE);
        drive.loseProofs();
        assertThat(restart().proof()).isEmpty();
    }

    @Test
    void aFullDiskFailsItsOpeningAndADamagedOneEveryOpening() {
        Disk disk = restart();
        drive.setFull(true);
        assertThatThrownBy(() -> world.await(put(disk, 1))).hasMessageContaining("full");
        drive.setFull(false);
        assertThatThrownBy(() -> has(disk, 1)).hasMessageContaining("full");
        world.await(put(restart(), 1));
        drive.folders().get(0).damage(false);
        assertThatThrownBy(this::restart).hasMessageContaining("damaged");
    }

    @Test
    void aSnapshotCannotBeReadOnTheLoop() {
        assertThatThrownBy(() -> restart().snapshot().get(Disk.Column.ROWS, NOTE))
                .hasMessageContaining("blocks its loop");
    }

    @Test
    void callsOvertakeEachOtherAndAreServedAfterTheyFailButNeverTwice() {
        store.setFaultRates(new FaultRates(0.4, ofMillis(50), 0.5, ofSeconds(30), 0, ofSeconds(1), 0, 0));
        List<Byte> served = new ArrayList<>();
        Set<Byte> failed = new HashSet<>();
        Set<Byte> servedLate = new HashSet<>();
        store.network().listen(machine, "hot", request -> {
            served.add(request[0]);
            if (failed.contains(request[0])) {
                servedLate.add(request[0]);
            }
            return CompletableFuture.completedFuture(request);
        });
        Network network = store.network().endpoint(world.boot("caller", "east"));
        for (byte number = 0; number < 100; number++) {
            byte[] request = {number};
            call(network, request).exceptionally(failure -> failed.add(request[0]) ? request : null);
        }
        world.runFor(ofMinutes(1));
        assertThat(served)
                .doesNotHaveDuplicates()
                .hasSizeLessThan(100)
                .isNotEqualTo(served.stream().sorted().toList());
        assertThat(servedLate).isNotEmpty();
    }

    @Test
    void aOneWayCutLetsARequestThroughAndLosesItsAnswer() {
        List<byte[]> served = new ArrayList<>();
        store.network()
                .listen(
                        machine,
                        "hot",
                        request -> CompletableFuture.completedFuture(served.add(request) ? request : null));
        store.setCut(0, 1, true);
        Network network = store.network().endpoint(world.boot("caller", "west"));
        assertThatThrownBy(() -> world.await(call(network, NOTE))).hasCauseInstanceOf(Unavailable.class);
        assertThat(served).hasSize(1);
    }

    @Test
    void theTreeOfADiskIsASortedMap() {
        NavigableMap<byte[], byte[]> expected = new TreeMap<>(Arrays::compareUnsigned);
        ByteTree tree = ByteTree.EMPTY;
        for (int step = 0; step < 2000; step++) {
            int first = world.random().nextInt(230);
            byte[] from = {(byte) first};
            byte[] to = {(byte) (first + world.random().nextInt(20))};
            List<byte[]> scanned = new ArrayList<>();
            tree.scan(from, to, (key, value) -> scanned.add(value));
            assertThat(scanned)
                    .containsExactlyElementsOf(expected.subMap(from, to).values());
            assertThat(tree.get(from).orElse(null)).isEqualTo(expected.get(from));
            if (world.random().chance(0.1)) {
                tree = tree.without(from, to);
                expected.subMap(from, to).clear();
            } else {
                tree = tree.put(from, to);
                expected.put(from, to);
            }
        }
    }

    private static CompletableFuture<byte[]> call(Network network, byte[] request) {
        return network.call("node", false, Network.Lane.CLIENT, request, ofSeconds(1));
    }

    private Disk restart() {
        machine.crash();
        drive.crash();
        machine = world.boot("node", "east");
        return world.await(drive.mount(new SimulatedWorkers(store, machine)).open(1, REPLICA, false, failure -> {}));
    }

    private static CompletableFuture<Void> put(Disk disk, int key) {
        return disk.write(new DiskBatch().put(Disk.Column.ROWS, new byte[] {(byte) key}, NOTE));
    }

    private boolean has(Disk disk, int key) {
        return world.await(disk.get(Disk.Column.ROWS, List.of(new byte[] {(byte) key})))
                .get(0)
                .isPresent();
    }
}
