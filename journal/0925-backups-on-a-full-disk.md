# Backups on a full disk, and exit codes that had no test

No bug was found.

**By hand,** with a table of 36 MB and a small tmpfs: a backup exited 1 at 14 MB and at 22 MB, and went on to its end at 40 MB. On what was left, an export to a file and one to standard output exited 1, and left no partial file.
A restore that could not note its progress exited 1 and created nothing. With room it ended, and after a move both sites exported what the first table held, versions included.
`RestoreIT.onAFullDisk…` does the like on a disk that grows a page at a time. It needs root, and is skipped without.

**One test for each bug.** [0641](0641-a-restored-table-has-a-version-floor.md) and [0643](0643-every-stored-version-can-be-restored.md) to [0646](0646-a-restore-notes-a-creation-before-it-sends-it.md)
shared a test in `CommandLineIT`. Its checks are now six tests in `RestoreIT`, and each failed with only its own fix taken out.

**Exit codes.** `ExitCodesTest` has a scripted server fail an import, a creation, and the `--wait` of a move, a repair and a batch. Each failed with the fix of [0647](0647-refused-only-if-nothing-changed.md) taken out.
