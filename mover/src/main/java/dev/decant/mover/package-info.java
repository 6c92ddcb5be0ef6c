/** Finds, schedules and paces the work that the protocol asks for, and repairs what replication has missed. */
package dev.decant.mover;
