/**
 * Driving orders through their steps.
 *
 * <p>The {@link dev.decant.core.move.Planner} says what comes next, {@link dev.decant.core.move.Steps} does it, and the
 * {@link dev.decant.core.move.Mover} decides which table is looked at when. Two movers doing the same step is harmless,
 * also when one of them wakes from a long pause.
 */
package dev.decant.core.move;
