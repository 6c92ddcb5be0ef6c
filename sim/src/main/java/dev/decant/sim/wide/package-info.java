/** A run of hundreds of nodes, some of which are always down. All must go on meanwhile, as there is no recovery to wait for. */
package dev.decant.sim.wide;
