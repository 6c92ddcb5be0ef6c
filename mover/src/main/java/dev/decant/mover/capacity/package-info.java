/** How large storages are, and how much disk is left for them. */
package dev.decant.mover.capacity;
