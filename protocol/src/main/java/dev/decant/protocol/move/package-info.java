/** The steps of a move. Two movers doing the same step is harmless, also when one of them wakes from a long pause. */
package dev.decant.protocol.move;
