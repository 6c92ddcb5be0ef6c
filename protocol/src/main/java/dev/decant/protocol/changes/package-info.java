/** What changed in a storage since some marks in its nodes' logs, so that moves and repairs need not read the rest. */
package dev.decant.protocol.changes;
