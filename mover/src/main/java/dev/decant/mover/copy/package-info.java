/** Passes over a whole table: the copy, the sweep and the repair. Paced, checkpointed, and shared among movers. */
package dev.decant.mover.copy;
