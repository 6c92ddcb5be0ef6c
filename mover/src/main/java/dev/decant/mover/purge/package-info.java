/** Deleting a storage that every site has given up. */
package dev.decant.mover.purge;
