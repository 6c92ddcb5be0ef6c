/** What a process is told: who it is, its limits, and the placements. */
package dev.decant.mover.config;
