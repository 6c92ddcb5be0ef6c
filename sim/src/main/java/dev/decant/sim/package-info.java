/** The deterministic simulator. */
package dev.decant.sim;
