/** Scripted runs, written as transcripts. sim/README.md has the language. */
package dev.decant.sim.story;
