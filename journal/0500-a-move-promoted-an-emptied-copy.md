# A move promoted a copy that had lost its rows, and purged the whole one

**How it showed.** A destination lost its disks after it was filled, and the move went on: 200 of 200 documents were gone. The same happened to a held move's mirror, and to the retained copy of a rollback.
The cases are `destination-emptied-after-its-fill`, `two-bad-destination-disks-lose-the-table`, `two-destination-disks-after-the-fill`, `held-move-promotes-a-damaged-mirror` and `rollback-to-a-damaged-copy`.

**Cause.** The baseline said that the target was whole, and every later step asked only the *source's* logs what had changed since. The simulator never emptied a storage.

**Fix.** One routine, the [carry](../protocol/README.md), asks the logs of both storages, and compares each shard for which any replica cannot vouch.
It is the sweep, it runs again at COPIED and around the promotion, every site runs it as its work of DROPPED, before any purges, and the first to purge runs it once more.
A site that finds a loss as it is about to promote also pushes what it has carried, since other sites' servers switch on its word.

**Tests.** The stories `a-mirror-is-emptied-after-its-fill`, `a-held-mirror-is-emptied`, `a-held-mirror-is-emptied-in-every-site`, `a-retained-copy-is-emptied` and `a-new-primary-is-emptied-at-the-last-step` each break a promise without their rule.
`a-new-primary-is-emptied` has the loss during the retention, where either of two carries mends it. `a-cancelled-mirror-rots` shows that damage in a copy that is given up holds up nothing.
Random seeds now empty mirrors and retained copies, and `PurgedWrites` checks every purge.

The carries made up for five older rules in their stories, so that those passed without the rule. None was dropped, and each story is sharper now:

| rule | what its story does now |
| --- | --- |
| `flush-at-gap`, `creation-confirms-mirroring` | also reads before the carry of DROPPED has mended the table |
| `look-again` | keeps the ghost's target unreadable for longer than a superseded one is waited for |
| `compare-sites` | is told once more on rings without logs, where no site sweeps again. Its other story is as it was |
| `every-site-confirms` | the same as before. The rule also covers the new confirmation of CONSISTENT |

**Cost.**

- Four more carries in each move, and five in the site that purges first. With whole logs each is two reads of the catalog, two calls to each replica, and a look-up of the keys written since the last. A move that was held for long looks up all that was written meanwhile before it promotes.
- A shard with a replica that is down, in either storage, is compared at every carry. So is all of a source without logs whose target has them. Any other ring without logs is read once more, at DROPPED.
- A promotion waits for every site if a replica of its target cannot tell what changed since the last carry.
- A copy that outlives a second move has no proof against the new primary, and is compared in full. So is one whose logs do not reach back through its retention.
- A new record in the catalog, the proof, and a new kind of pass. That kind is not offered to other movers, as one of the release before could not read the offer. While such a mover runs, its steps lack the carries.

On a busy machine, with one site of three nodes and one client writing, a table of 500 MB took 6.6 s to its purge, of which 1.0 s came after the fill. With a node down each carry took under 3 s, and all of them 17 s.
After one node had lost its log, a promotion took 3.2 s. 2,000 small moves took 48 s.

**What stays open.** Rows that a target loses after a site's last carry and before its servers switch are missing until the next carry, just as if the new primary had lost them a moment later.
So are a site's own writes that had reached no other site when its mirror lost them, if another site promotes first. None of these is lost.
A loss that the node itself does not notice leaves its log unbroken.
