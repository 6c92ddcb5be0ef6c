/** Counts how fast batches move on separate machines, and what they cost clients. docs/rig.md has the rules. */
package dev.decant.lab.rig;
