/** Counts how fast batches move on separate machines, and what they cost clients. lab/RIG.md has the rules. */
package dev.decant.lab.rig;
