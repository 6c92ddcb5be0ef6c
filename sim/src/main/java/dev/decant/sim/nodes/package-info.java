/**
 * The store in the simulator: the real nodes, on a network, disks and threads that do the worst that their
 * contracts allow.
 */
package dev.decant.sim.nodes;
