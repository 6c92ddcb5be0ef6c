/** The movers of a site, and which of them takes which work. */
package dev.decant.mover.membership;
