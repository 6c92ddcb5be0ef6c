/** The promises, as checks. They know what clients saw and what the replicas hold, and nothing of how a move works. */
package dev.decant.sim.check;
