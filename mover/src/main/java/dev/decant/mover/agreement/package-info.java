/** How far the sites agree , as an age, and requested repairs. Replicas do the work, by following logs: this only watches. */
package dev.decant.mover.agreement;
