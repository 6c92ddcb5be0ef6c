package dev.decant.sim.run;

import dev.decant.operations.role.ServerRole;
import dev.decant.protocol.row.Key;
import dev.decant.sim.Deployment;
import dev.decant.sim.SimulatedProcess;
import dev.decant.sim.check.KeyRequest;
import dev.decant.sim.check.KeyRequest.Wish;
import dev.decant.sim.check.KeyWishes;
import dev.decant.sim.check.RoundClient;
import dev.decant.sim.check.Violation;
import dev.decant.sim.machine.Answers;
import dev.decant.sim.machine.SeededRandom;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Clients that read a document, and then race each other to change it, mostly within one site, and sometimes across sites. */
final class RoundTraffic {
    /** The last has a prefix, so that its hash depends on its table. */
    private static final List<Key> KEYS = List.of(RoundClient.key("lasting"), RoundClient.key("p/k-fleeting"));

    private final Deployment deployment;
    private final RoundClient client;
    private final SeededRandom random;
    private final List<String> tables;
    private final Predicate<String> mayFail;
    private final long meanGapNanos;
    private final double abroad;
    private boolean isOver;

    RoundTraffic(Deployment deployment, RoundClient client, List<String> tables, Predicate<String> mayFail) {
        this.deployment = deployment;
        this.client = client;
        this.tables = tables.subList(0, Math.min(2, tables.size()));
        this.mayFail = mayFail;
        random = deployment.world().random();
        meanGapNanos = random.oneOf(200, 500, 2_000) * 1_000_000L;
        abroad = random.oneOf(0.0, 0.4);
        isOver = random.chance(0.5);
    }

    void start() {
        later(2 * meanGapNanos, () -> {
            visit(
                    random.pick(tables),
                    random.pick(KEYS),
                    random.chance(0.5) ? 0 : random.pick(deployment.servers()).site());
            start();
        });
    }

    void stop() {
        isOver = true;
    }

    private void later(long mostNanos, Runnable task) {
        deployment.world().timeline().after(random.nextLong(mostNanos), () -> {
            if (!isOver) {
                task.run();
            }
        });
    }

    private void visit(String table, Key key, int site) {
        SimulatedProcess<ServerRole> reader = random.pick(deployment.serversOf(site));
        if (Traffic.bothersWith(reader, random)) {
            Duration ttl = key.equals(KEYS.get(0)) ? Duration.ZERO : Duration.ofSeconds(random.oneOf(1, 15));
            Answers.detach(client.send(reader, table, key, Wish.GET).thenAccept(read -> {
                // A document that is to expire is mostly left alone, or none would.
                boolean rests = !ttl.isZero() && read.status() == KeyRequest.Status.OK && random.chance(0.9);
                for (int writers = rests ? 0 : random.oneOf(1, 2, 4); writers > 0; writers--) {
                    later(
                            random.oneOf(1, 5, 500) * 1_000_000L,
                            () -> write(reader, table, key, KeyWishes.after(read, ttl, random), read));
                }
            }));
        }
    }

    private void write(SimulatedProcess<ServerRole> reader, String table, Key key, Wish wish, KeyRequest.Told read) {
        List<SimulatedProcess<ServerRole>> servers = deployment.serversOf(
                random.chance(abroad) ? random.pick(deployment.servers()).site() : reader.site());
        if (random.chance(0.4)) {
            SimulatedProcess<ServerRole> server = random.pick(servers);
            // The read may have been in another site, and a new table is not ready in all of them at once.
            Predicate<KeyRequest.Told> isTooEarly = client.isTooEarly(server.site(), table);
            Predicate<KeyRequest.Told> hasFailed = told -> told.status() == KeyRequest.Status.UNKNOWN
                    && read.status() != KeyRequest.Status.UNKNOWN
                    && !isTooEarly.test(told)
                    && !mayFail.test(table);
            boolean mayBeJoining = !deployment.mustServe(server);
            Answers.detach(client.send(server, table, key, wish)
                    // A server that has yet to hear that its site serves says to use another.
                    .thenCompose(told -> hasFailed.test(told) && mayBeJoining
                            ? client.send(reader, table, key, wish)
                            : CompletableFuture.completedFuture(told))
                    .thenAccept(told -> deployment.world().check(() -> {
                        if (hasFailed.test(told)) {
                            throw new Violation("availability", "%s of %s/%s failed", wish, table, key.text());
                        }
                    })));
            return;
        }
        Answers.detach(client.reserve(random.pick(servers), table, key, wish).thenAccept(tries -> {
            for (long spread :
                    List.of(1_000_000L, 1_000_000_000L, 60_000_000_000L).subList(0, random.oneOf(1, 2, 3))) {
                later(spread, () -> Answers.detach(tries.at(random.pick(servers))));
            }
        }));
    }
}
