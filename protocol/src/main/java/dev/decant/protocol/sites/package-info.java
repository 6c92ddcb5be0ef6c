/** Which sites take part, and how one is retired for good. */
package dev.decant.protocol.sites;
