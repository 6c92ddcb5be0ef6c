package dev.decant.sim.store;

import java.util.Optional;

/** Picks out calls to spoil, where the weather alone would seldom hit them. */
@FunctionalInterface
public interface FaultInjector {
    /** Empty leaves the call to the weather. */
    Optional<CallOutcome> fateOf(Call call);
}
