/** How far the sites agree on Decant's own store, as an age, and requested repairs. Replicas do the work, by following logs: this only watches. */
package dev.decant.mover.agreement;
