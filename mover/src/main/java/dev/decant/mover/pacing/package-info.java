/** How fast background work may go. */
package dev.decant.mover.pacing;
