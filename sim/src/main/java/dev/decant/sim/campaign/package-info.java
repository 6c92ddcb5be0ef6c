/**
 * Many seeds on many threads, with or without a safeguard. This package alone is shared with the altered copy of the
 * protocol that {@link dev.decant.sim.campaign.SafeguardRemover} loads, so no type of the protocol may appear in its interface.
 */
package dev.decant.sim.campaign;
