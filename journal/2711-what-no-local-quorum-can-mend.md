# What no local quorum can mend

A review asked whether five admitted losses and wrong answers (K5, K7, K8, K9, K21) have a fix. Each argument names two runs that look the same to the process that must answer, and that need different answers. These are arguments, and nothing was run for them.

| what is admitted | the two runs | verdict |
| --- | --- | --- |
| A retry without a reservation undoes a later write | A's held-up first try arrives; or that try was lost, and B sends the same bytes as a new write. [0922](0922-a-hang-up-that-was-not-seen.md) has it in full, and [1821](1821-a-write-in-one-request.md) the attempts | No fix but something in the request, which a reservation is |
| Conditions in two sites both win | In a cut, the other site took a rival creation; or it took none. The brief has a cut-off site acknowledge at its own quorum, so it must say yes in the second run, and so in both | No fix. One document is left after the healing, so one of the two must go |
| An earlier plain write of another site beats a later conditional one | The condition was judged on a version that the plain write replaces. Had the site heard of it, the condition would have failed | A choice. The other rule lets a write win whose condition was false, and loses the plain write instead |
| A wrong clock lets the earlier of two sites' writes win | In a cut, east wrote first with a fast clock; or second with a right one. No message orders them | No fix |
| A failed write undoes a later one if two of three clocks are out | A server chose a version ahead of all clocks and then stalled; or it never got the request. No message has left it | No fix in one round. Noting the version at a quorum first was tried in [0933](0933-noting-a-version-before-its-row.md) |
| A write goes with both of its disks, or with a retired site | After the loss nothing is left that differs from a run without the write | No fix but to wait for a third disk or another site, which is no local quorum |
| Reads are stale after `node go-on` or `node give-up` | The silent replica has a later write; or it has none | No fix. The product waits, and those commands are the operator's word to stop waiting |

Two parts are **not** shown to be inherent, and stay open:

- **A retired site's export lacks its deletions.** The markers are on its disks. No call lists them.
- **A lease outlives a suspension if both of the machine's clocks miss it.** [3000](3000-a-frozen-server-read-an-old-copy.md) has fixed that.
