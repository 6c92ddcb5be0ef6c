/** A node's change log as it lies on disk. Nothing here knows Cassandra: {@code bulk.ChangeRecorder} feeds it. */
package dev.decant.node.changes;
