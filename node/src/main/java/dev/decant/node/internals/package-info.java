/**
 * Every back door into Cassandra: its message sinks, private fields, hooks meant for its own tests, and setters of what it
 * means to manage itself. Nothing here decides anything. {@code docs/cassandra-internals.md} lists all that the node relies on.
 */
package dev.decant.node.internals;
