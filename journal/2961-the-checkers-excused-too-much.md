# The checkers excused too much

**Found by** a review (K80, K81). Two lost disks in any site and group turned off a table's checks of `consistent`, feeds, rounds, erasure and exports for the rest of the run.

**The fix.** `Excuses` records each loss with its site, storage, group and time, what the disks had of each key, and what survived. Each check passes over only that.

| check | before | now |
| --- | --- | --- |
| Reads beside a successor | Nothing earlier was owed | What its seats' disks have, and other sites have logged. A review found the old line still in place, and it was taken out later |
| `consistent`, feeds, last copies, erasure | Off for the table | Off for a write that the lost disks had |
| Rounds | Off for the table, or for all, in every site | Off in that site, for that key. Old ballot disks still excuse all of the site's keys |
| A retired site's export fails | After any loss | Only while a shard that it lost has no quorum |
| A write that a collection passed over | Could be dropped | Must be in `doubted/` |
| A needless file in `doubted/`, or a deletion from `aside/` | Unchecked | Checked |
| A feed's 410, or its 404 | Any lost disk, or always | A lost disk that its site reads, or its site's lost catalog |
| An erasure that waits | Any dead node. The consumer deleted feeds | A dead node that the status names |
| `atLeast` in a later table (K75) | Any ordered collection | A promoted one, and the same key |

Each run ends with requests that nothing excuses. Runs have large documents and frozen machines, and both add and retire sites.

**One check was wrong.** A fair run failed a conditional write at a new site's server that did not serve yet, since another server had answered the read before it. It now asks that server whether it has joined, as the check of plain requests always did.

**What is left.** The operator still gives up dead nodes whenever a group lacks a quorum. A table that may be deleted has no check of last copies. Nothing bounds a change's bytes, which a dozen keys could not reach. `reservation-overtaken` is decided in `server/`, which is not simulated.

It found [2962](2962-a-survey-went-by-groups-from-before-a-site.md), [2963](2963-echoes-of-gaps-never-ended.md) and [2964](2964-a-cancelled-mirror-saves-a-deleted-document.md).
