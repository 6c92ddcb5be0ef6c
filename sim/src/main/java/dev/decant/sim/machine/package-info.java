/** Simulated time, chance and processes. Everything here runs on one thread. */
package dev.decant.sim.machine;
