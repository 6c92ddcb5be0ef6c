/**
 * Carries writes between sites in batches. No client waits for another site, so a write can wait a tenth of a second for
 * others, and share their packets, their sync and their thread. The messages are Cassandra's own, and so are the
 * timeouts and the hints for those that are lost.
 */
package dev.decant.node.replication;
