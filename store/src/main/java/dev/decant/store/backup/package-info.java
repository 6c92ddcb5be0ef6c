/**
 * A storage node's part in backups: {@link dev.decant.store.backup.ShardSaver} writes a shard's rows to a bucket, and {@link
 * dev.decant.store.backup.FileLoader} checks such a file and writes its rows to a table. Movers tell them what to do.
 */
package dev.decant.store.backup;
