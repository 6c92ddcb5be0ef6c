package dev.decant.sim.run;

import dev.decant.operations.role.ServerRole;
import dev.decant.protocol.rounds.Condition;
import dev.decant.protocol.row.Key;
import dev.decant.sim.Deployment;
import dev.decant.sim.SimulatedProcess;
import dev.decant.sim.check.KeyRequest.Verb;
import dev.decant.sim.check.KeyRequest.Wish;
import dev.decant.sim.check.KeyWishes;
import dev.decant.sim.check.RoundClient;
import dev.decant.sim.machine.Answers;
import dev.decant.sim.machine.SeededRandom;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** Imports beside an application. Each new key gets a few backfills with different texts, and a few writes of any kind, in any sites. */
final class BackfillTraffic {
    private static final int KEYS = 24;
    private static final Wish BACKFILL = new Wish(Verb.BACKFILL, Condition.ALWAYS, Duration.ZERO);
    private static final Wish DELETE = new Wish(Verb.DELETE, Condition.ALWAYS, Duration.ZERO);

    private final Deployment deployment;
    private final RoundClient client;
    private final SeededRandom random;
    private final List<String> tables;
    private boolean isOver;

    BackfillTraffic(Deployment deployment, RoundClient client, List<String> tables) {
        this.deployment = deployment;
        this.client = client;
        this.tables = tables.subList(0, Math.min(2, tables.size()));
        random = deployment.world().random();
    }

    void start() {
        for (int number = 0; number < KEYS; number++) {
            Key key = RoundClient.key("b" + number + "/k");
            later(random.oneOf(20_000, 100_000), server -> race(random.pick(tables), key));
        }
    }

    void stop() {
        isOver = true;
    }

    private void race(String table, Key key) {
        int closeMillis = random.oneOf(5, 100, 2_000);
        Duration ttl = Duration.ofSeconds(random.oneOf(0, 0, 1));
        // The last is late enough for a deletion to have been collected.
        for (int millis : List.of(closeMillis, closeMillis, 60_000)) {
            later(
                    millis,
                    server -> Answers.detach(client.send(server, table, key, BACKFILL)
                            .thenAccept(told -> {
                                if (random.chance(0.4)) {
                                    readAndWrite(server, table, key, ttl);
                                }
                            })));
        }
        for (int writers = random.oneOf(0, 1, 2); writers > 0; writers--) {
            later(closeMillis, server -> readAndWrite(server, table, key, ttl));
        }
        if (random.chance(0.25)) {
            later(closeMillis, server -> Answers.detach(client.send(server, table, key, DELETE)));
        }
        later(2 * closeMillis, server -> Answers.detach(client.send(server, table, key, Wish.GET)));
    }

    private void readAndWrite(SimulatedProcess<ServerRole> server, String table, Key key, Duration ttl) {
        Answers.detach(client.send(server, table, key, Wish.GET).thenAccept(read -> {
            if (!isOver) {
                Answers.detach(client.send(server, table, key, KeyWishes.after(read, ttl, random)));
            }
        }));
    }

    private void later(int mostMillis, Consumer<SimulatedProcess<ServerRole>> task) {
        deployment.world().timeline().after(random.nextLong(mostMillis * 1_000_000L), () -> {
            if (!isOver) {
                task.accept(random.pick(deployment.servers()));
            }
        });
    }
}
