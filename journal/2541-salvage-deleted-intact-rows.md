# Salvage deleted folders that had intact rows

**Found by** a review, which probed the reader.

**How it showed.** A file without its last byte gave no rows, and one bad block hid all later keys that shared 64 bytes. The folder was deleted all the same. A file that failed to open once was left out for the whole run, so a replica could vote without its writes. RocksDB's `NotSupported` and `InvalidArgument` counted as damage.

**Cause.** The reader passed over everything, and remembered only errors of the disk. One of its two callers asked for those.

**Fix.** `Omissions` decides once, for both callers. An error that may pass fails the scan. `EIO` for a minute, or what RocksDB does not understand, keeps the folder for good. Damage keeps it unless both neighbours have voted ever since it was set aside. An empty file `spare` says so, and a join that needs the folder deletes that file: a full disk can do that, and folders of 0.5.0 count as needed. The search past a bad block widens its keys as far as it must.

**What failed.** With `InvalidArgument` no damage any more, every intact folder was kept: the reader had no merge operator, and had always taken the tally for damage.

**Not chosen.** Keeping every folder with a hole would make each flipped bit among 4,500 nodes an operator's job, and a crowded disk could not rebuild. So a retired site's write that only one replica here had, in its damaged part, still goes.

**Cost.** A kept folder takes room and holds up erasures until an operator moves it. A bad sector delays a join in doubt by a minute. Any other lasting error holds it until the folder is mended or moved, and the status names the file.

**Tests.** `RemainsTest`, and the stories `an-unreadable-folder-is-kept-only-in-doubt` and `a-damaged-folder-fails-to-be-read-at-first`. The simulator's damaged folders now have holes, deleted rows and read errors. They still show a key only once.
