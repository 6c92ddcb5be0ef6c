/**
 * The work of a move's steps, on groups of replicas. A mover only says which replica does what, and no row passes through it.
 *
 * <p>Read {@link dev.decant.mover.groups.GroupSteps}, then {@link dev.decant.mover.groups.Copies}.
 */
package dev.decant.mover.groups;
