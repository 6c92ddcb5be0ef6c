/** Makes replication settle: hints are lost with their node, so movers compare what changed, and on demand everything. */
package dev.decant.mover.repair;
