/**
 * A storage node as a process. It gives the store its ports: disks on RocksDB in {@code disk}, and threads and their budget
 * in {@code work}. Start at {@link dev.decant.storage.StorageMain}.
 */
package dev.decant.storage;
