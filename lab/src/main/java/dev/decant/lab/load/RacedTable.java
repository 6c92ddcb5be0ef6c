package dev.decant.lab.load;

import dev.decant.lab.history.Table;
import dev.decant.protocol.support.Async;
import dev.decant.sim.check.Violation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/** A new table beside a load's, in which clients of all sites race with conditions while it is moved, cancelled and rolled back. */
final class RacedTable implements AutoCloseable {
    private final Load load;
    private final RoundClients clients;
    private final Operators operators;
    private final Duration patience;

    /** @param home a site, or "any" */
    RacedTable(TargetServers servers, Table table, String home, Path history, Duration patience) {
        this.patience = patience;
        load = new Load(servers, List.of(table), history);
        load.home(home);
        load.createTables();
        clients = new RoundClients(servers, servers.sites(), table.name(), home, new SplittableRandom());
        operators = new Operators(load, 0, 1, List.of("hot", "cold"), Duration.ofMillis(200), 1);
    }

    /** Ends the race, prints the verdict, and says whether every rule was kept. */
    boolean check() {
        operators.close();
        try {
            clients.close();
            System.out.printf(
                    "%,d answers kept the rules of conditions, through %s; %,d tries got none%n",
                    clients.settleAndCheck(this::await), operators.promotedByKind(), clients.unanswered());
            return true;
        } catch (RuntimeException failure) {
            if (!(Async.cause(failure) instanceof Violation violation)) {
                throw failure;
            }
            System.out.println("BROKEN " + violation.getMessage());
            return false;
        }
    }

    private void await(String what, BooleanSupplier condition) {
        if (!RetryingCalls.await(patience, condition)) {
            throw new Violation("P1", "waited %d s for %s", patience.toSeconds(), what);
        }
    }

    @Override
    public void close() {
        operators.close();
        load.close();
    }
}
