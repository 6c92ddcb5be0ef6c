package dev.decant.sim.run;

import dev.decant.protocol.catalog.TableHome;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.sim.Deployment;
import dev.decant.sim.check.HomeChecks;
import dev.decant.sim.machine.SeededRandom;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * In half of the runs, tables are made without a home, and in some of those operators give them one on the way. In the others each
 * creation asks for a home, or leaves it to the default, and so may its rivals.
 */
final class HomeChoices {
    private final Operators operators;
    private final List<String> sites;
    private final SeededRandom random;
    private final HomeChecks checks;

    /** The shares of the creations that ask for no home, and of the others that name a site. */
    private final double homeless;

    private final double named;

    HomeChoices(Operators operators, Deployment deployment, HomeChecks checks) {
        this.operators = operators;
        this.checks = checks;
        sites = deployment.world().sites();
        random = deployment.world().random();
        homeless = random.oneOf(1.0, 1.0, 1.0, 0.0, 0.0, 0.3);
        named = random.oneOf(0.0, 0.7);
    }

    Optional<String> forCreation() {
        if (random.chance(homeless)) {
            return Optional.of(TableHome.ANY);
        }
        return random.chance(named) ? Optional.of(random.pick(sites)) : Optional.empty();
    }

    /** Not for runs in which no request may fail: conditions pause while rival calls are settled. */
    void giveSome(List<String> tables) {
        if (homeless == 0 || random.chance(0.5)) {
            return;
        }
        for (String table : tables) {
            operators.keepDoing(Duration.ofSeconds(40).toNanos(), () -> operators.withRivals(() -> give(table)));
            operators.keepDoing(
                    Duration.ofSeconds(2).toNanos(),
                    () -> operators.order(
                            "show " + table,
                            role -> role.tables().describe(table).thenApply(checks::shown)));
        }
    }

    private void give(String table) {
        String site = random.pick(sites);
        operators.order(
                "give " + table + " the home " + site, role -> role.homes().give(TableRef.named(table), site));
    }
}
