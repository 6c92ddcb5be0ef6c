package dev.decant.sim.check;

import dev.decant.operations.role.ServerRole;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.sim.SimulatedProcess;
import dev.decant.sim.World;
import dev.decant.sim.machine.Answers;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;

/**
 * Holds the age of "sites agree" to its word. Whenever a site may have lowered it, a server there is asked, and every server
 * must from then on return what any site had acknowledged that long ago, wherever the table has moved since.
 */
final class AgreementClaims {
    private static final String ECHOES = MetadataPartition.everywhere("echoes").name();

    private record Acknowledged(long nanos, String table, History.Start after) {}

    private final InvariantChecker checker;
    private final World world;
    private final Queue<Acknowledged> unclaimed = new ArrayDeque<>();

    AgreementClaims(InvariantChecker checker, World world) {
        this.checker = checker;
        this.world = world;
        world.backend().onStored(call -> {
            if (call.target().equals(ECHOES) && !unclaimed.isEmpty()) {
                ask(checker.deployment().serversOf(call.caller().site()).get(0));
            }
        });
    }

    void acknowledged(String table) {
        unclaimed.add(new Acknowledged(
                world.timeline().now(), table, checker.history(table).start(0)));
    }

    private void ask(SimulatedProcess<ServerRole> server) {
        long askedAt = world.timeline().now();
        if (server.machine().isRunning() && server.role().isReady()) {
            Answers.detach(server.ask(role -> role.repairs().agreement()).thenAccept(byPlacement -> {
                // A placement that was just added may not be shown yet, and then nothing is said of it. A removed one
                // is no excuse.
                if (!world.backend().isFenced(server.site())
                        && world.backend().storages().stream()
                                .allMatch(it -> byPlacement.containsKey(it.placement())
                                        || server.role().plans().placements().closingOf(it.placement()) > 0)
                        && byPlacement.values().stream().allMatch(it -> it.age().isPresent())) {
                    byPlacement.values().stream()
                            .flatMap(it -> it.age().stream())
                            .max(Comparator.naturalOrder())
                            .ifPresent(age -> agreeUpTo(askedAt - age.toNanos()));
                }
            }));
        }
    }

    private void agreeUpTo(long nanos) {
        Map<String, History.Start> passed = new TreeMap<>();
        while (!unclaimed.isEmpty() && unclaimed.element().nanos < nanos) {
            passed.put(unclaimed.element().table, unclaimed.remove().after);
        }
        if (!passed.isEmpty()) {
            world.trace().note("", () -> "the sites are said to agree up to " + nanos / 1e9);
            checker.paths().merge(InvariantChecker.AGREEMENT_CHECKED, 1L, Long::sum);
            passed.forEach((table, start) -> checker.history(table).agreed(start, world.unfencedSites()));
            world.unfencedSites().forEach(checker::inspectSite);
        }
    }
}
