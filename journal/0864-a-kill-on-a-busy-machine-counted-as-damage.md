# A kill on a busy machine could count as damage

This fix was [undone](0870-a-change-in-a-short-pause-was-excused.md).

**How it showed.** In 12 of 39,000 samples of running nodes (0764), a kill would have cost a catch-up. Two such nodes at once make their site refuse.

**Cause.** A file that changed more than 50 ms after the last beat was taken for somebody else's work. But the thread that beats can be held up, by the scheduler or by a fault on its mapped page, while others make and delete files.
What the check needs is the time of the node's end, and the last beat is only a guess at that.

| option | |
| --- | --- |
| more slack | still a guess, and blind to whatever is done just after a kill |
| a beat before each change of a file | needs a patch for each, and the call itself can take longer than the slack |
| let the kernel tell | chosen |

**Fix.** Each node keeps an idle `sh` on a pipe. The kernel closes that when the node's last thread has left its last call, and the shell then writes a line to `ended` in `run.dir`. No change of the node's own is later than that file.
If the shell was killed too, or the node had not beaten for 10 s and so was paused, the last beat counts as before.

**Tests.** `DiskContinuityMarkerTest.norIsOneThatComesWhileTheBeatIsHeldUp`, and `aChangeDuringALongPauseIsNotTheNodesOwn`.
On real nodes, 24 kills amid writes and moves, on an overloaded machine, left 24 intact disks. That is too few to have shown the old fault.

**Cost.** One small process for each node, and a zombie for each start in the same process. A change in a pause of under 10 s that ends in a kill no longer shows by its time, like one under a running node. The inventory and the checksums show those.
