/**
 * Backups, restores and reverts. {@link dev.decant.operations.backup.BackupCommands} is the operator's side, and {@link
 * dev.decant.operations.backup.BackupRunner} the mover's.
 *
 * <p>A <em>chain</em> is a folder in the bucket with the files of one storage: all its rows, and then those that changed. A <em>point</em>
 * names, for each table, one manifest in one chain. {@link dev.decant.operations.backup.BackupShelf} has the layout.
 */
package dev.decant.operations.backup;
