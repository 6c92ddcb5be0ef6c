/** The store as faults and checkers see it: the calls to its ports, and what may become of them. */
package dev.decant.sim.store;
