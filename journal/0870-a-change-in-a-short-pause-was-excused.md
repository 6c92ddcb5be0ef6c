# A change in a short pause passed for the node's own

**How it showed.** Case `by-hand/changed-in-a-pause`: a node is paused for a moment, its files are changed, and it is killed.
With an older SSTable's data copied over a newer one's, times and all, it started as intact. So it did without the keyspace `system`. As a ring's only node it then answered 404 for an acknowledged document.
A data file that was cut short, a deleted commit log and an old disk were still noticed, by other checks.

**Cause.** [0864](0864-a-kill-on-a-busy-machine-counted-as-damage.md) took every change up to the end of the process for the node's own, if the beat had stood for under 10 s.

**Fix.** That is undone, with its shell and the file `ended`. The last beat is the node's end again.

The time of the end does not say who changed a file before it: a beat that is held up and a process that is paused leave the same disk.
To excuse only what a node does itself, such as making a file, would still excuse another node's commit log or `system` that is copied in. And it would not excuse the node's own links and renames.

**Test.** `DiskContinuityMarkerTest.aFileThatIsPutBackInAShortPauseShows` fails with the shell. `aKillWhileTheBeatIsHeldUpIsNoDamage` is expected to fail, and takes the place of the two tests of 0864.

**Cost.** As before 0864, a kill on an overloaded machine can cost a catch-up: 0.03% of them, at a load of 160 on 32 cores ([0764](0764-attacking-the-proof-of-a-disk.md)). That is time, and no answer.
