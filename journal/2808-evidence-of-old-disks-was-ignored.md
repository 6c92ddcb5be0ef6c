# Evidence of old disks was ignored (K16, K17)

**Found by** reviews: [2543](2543-two-lost-disks-and-a-silent-replica.md), [2585](2585-lost-ballots-gave-a-second-winner.md) and [2715](2715-leads-from-a-review-of-the-late-fixes.md).

**Cause.** A join went by the vectors of two voters in each other site. More was known.

| what else shows it | the story, which gave a wrong answer before |
| --- | --- |
| The third replica of a site, if it answers within a second | `a-join-in-doubt-hears-the-third-replica-too` |
| The witnesses of [2804](2804-a-restart-hid-a-resumed-machine.md), who know how far each log came | `witnesses-show-that-disks-are-old` |
| The same for ballots, of which no other site has a replica | `a-patch-is-not-repeated-on-old-ballots-that-a-witness-knows` |
| That a log had ended, though the disk has all of it | `witnesses-show-that-old-disks-had-joined-since` |
| That an empty replica had voted, though a catalog that was put back calls its site new | `a-site-that-has-served-does-not-pass-for-a-new-one` |

**Fix.** `Testimony`. A replica that begins to vote tells its witnesses so, and its seat's holders elsewhere. A join in doubt has all three replicas ask theirs.

**What no fix can close.** Let every node that has heard anything later of the disks be silent, or put back too. Those that answer then have the same disks and messages as after a loss of power at the earlier moment, beside dead nodes. That must not wait, as some of 4,500 are always dead. So it stays for a cluster of one site, and beyond a lag of over a second for what only witnesses know.

**Cost.** Up to eight calls when a replica begins to vote. A join in doubt takes one more round trip between sites, and up to two seconds more beside silent nodes.

**Tests.** The stories. `AssumptionsTest.oldDisksThatShowNoSign…` became the second of them. The test that is expected to fail now silences the witnesses too.
