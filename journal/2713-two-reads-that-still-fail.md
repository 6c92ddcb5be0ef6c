# Two kinds of read that still fail, and a seed

An outside test of the fixes 2502 and 2503 found the first two. Neither has had an attempt, and each has a case in `by-hand/` that is expected to fail.

- **`gets-beside-a-returning-node-stall-a-server`.** Only the replica that is asked for a row says that it is large. If that one lacks the key, the fetch and the write-back pass `LargeReads` by. Of 1,500 gets of 1 MB, 1,453 got 503. An answer of heads would have to say so too.
- **`full-disks-refuse-reads-amid-a-move`.** A put that failed on the full primary has reached the mirror. A read that sees it must first give it to the primary, which refuses.

The simulator's seed 215 failed on 3837bcdf, and is not diagnosed. A site had lost all disks of its catalog, and an operator had given up a dead seat. Four seconds after its own catalog voted again, and one after all clocks were set right, two replicas said "catching up" to the checker's single read.
