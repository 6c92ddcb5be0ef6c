/**
 * A quorum store with three replicas in each site, behind the ports of the real one. It does the worst that their
 * contracts allow, as often as the {@link dev.decant.sim.store.FaultRates} says.
 */
package dev.decant.sim.store;
