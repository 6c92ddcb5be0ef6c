/** A table's home, which alone decides its conditions: how servers obey it, and how movers change it. Start at {@link HomeChange}. */
package dev.decant.mover.homes;
