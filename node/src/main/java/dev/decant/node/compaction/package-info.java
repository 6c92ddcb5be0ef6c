/**
 * Which files rows lie in. A large storage has SSTables of its own, so that a load owes no compaction and a purge deletes
 * them unread, and small ones share theirs. Start at {@link dev.decant.node.compaction.Compactor}.
 */
package dev.decant.node.compaction;
