/** A node's side of a move: it fills a shard from another, carries what has changed since, and purges the old copy. */
package dev.decant.store.transfer;
