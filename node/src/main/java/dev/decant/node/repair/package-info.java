/** Brings other nodes the writes that they missed: by Cassandra's hints, and by pushing the keys that a mover names. */
package dev.decant.node.repair;
