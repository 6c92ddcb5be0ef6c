package dev.decant.sim.store;

import java.util.Optional;

/** Picks out calls to spoil, where random faults alone would seldom hit them. */
@FunctionalInterface
public interface FaultInjector {
    /** Empty leaves the call to the random faults. */
    Optional<CallOutcome> outcomeOf(Call call);
}
