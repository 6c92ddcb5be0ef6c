/** What a peer may have of Cassandra's two ports before it has authenticated. */
package dev.decant.node.ports;
