# Overwrites filled a disk

**How it showed.** Case `overwrites-fill-disk`: a table that took a sixth of its node's disk was rewritten a few times, and the node ended on a full disk.

**Cause.** Two things. A merge waits for four files of one size, so a storage that is rewritten takes four times its size and more before anything is freed. And the merge then asked for room for the sum of its inputs,
though its output was a quarter of that. It was refused, and versions went on piling up.

**Fix.**

- A merge asks for the room of its output (`OutputSize`). It merges the first sixteenth of its inputs, and projects the rest from that. If that does not fit, it gives up there.
  To ask for the least that it might need, and fail when the disk is full, was rejected: a merge that can never fit would then fill the disk to its margin every ten seconds.
- Once less is free than the node's files take, two overlapping files are merged whatever their levels, if each has a sixth of what its owner has in its range (`CompactionPolicy.pickLargest`).
  The share keeps a small file from having a large storage rewritten. With less than a quarter as much free, those merges no longer wait for the budget.

The measure is the node's own files, and not how full the disk is, so that others' files on a large disk do not change how a node compacts.

**Tests.** `CompactorTest.onATightDisk…` and `OutputSizeTest`. The case said ok: after each of its twelve rewrites the disk was 25 to 59% full. Once, on a machine that was overloaded, a merge had to wait for room.

**Cost.** On a node that is over half full, a storage is rewritten each time a fifth of it has changed or been added: up to six bytes written for each new one. Beyond four fifths, clients feel those merges.
A merge that cannot fit reads a sixteenth of its inputs at each try, where it read only their indexes.

**Not covered.** A hold stops merges too, and clients' writes are still never held back for room.
