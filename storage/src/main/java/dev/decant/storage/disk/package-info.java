/**
 * The store's disks, on RocksDB: one database for each replica. Start at {@link dev.decant.storage.disk.RocksDisks}. That a
 * database opens proves nothing, since it also does without the end of its log: {@link dev.decant.storage.disk.Proof} says
 * what does.
 */
package dev.decant.storage.disk;
