/** Scripted runs, written as transcripts. docs/simulator.md has the language. */
package dev.decant.sim.story;
