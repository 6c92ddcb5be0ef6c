/** Makes replication settle: hints are lost with their node, so movers compare the sites, always and on demand. */
package dev.decant.core.repair;
