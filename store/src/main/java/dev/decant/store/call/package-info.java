/** Typed calls over the network port, and those that every replica answers. */
package dev.decant.store.call;
