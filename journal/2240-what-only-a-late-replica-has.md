# What only a late replica has, and what else was left of the calls for documents

## A collection dropped a write that had survived

[Collecting](2040-collecting-markers.md) let no late replica add an old key. The store promises to keep a write that is left on one silent replica after lost disks or a retirement, and that rule dropped it. The story `a-retired-sites-write-is-away-for-a-collection` shows the loss.

| option | why or why not |
| --- | --- |
| Believe a row that the replica logged beyond the baseline | Such a row may still have been deleted while the replica was away. Its disk is the same in both histories, so nothing on it can decide |
| Go by the deletions in its neighbours' logs | A marker that is old enough to collect has usually left the logs |
| Always wait for every replica | One dead node would stop every collection |
| Wait only after lost disks | Nothing tells an old disk from a reboot |
| Keep the source's markers until the erasure | The old copy would stay on the disks, or each replica would read it once more |
| **Hear every replica, or else list the markers in the catalog** | Chosen. With no node away it costs some calls, and leaves no trace of a key |

The list has a salted digest and the version of each marker, and goes with the erasure. With over a million markers the move waits for the node instead. That limit was not run.
A replica that has the baseline needs no list, which saves a conditional create from before the switch. Its vector goes on after a seal, so a shard now records the vector at its seal.

Three things stay, since an erasure must forget which keys were deleted:

- A write's last copy can be dropped if it is on a disk that is put back later, or on a removed node. All disks that had it then counted as lost.
- A deletion that every site loses from the old copy, while that is in use, is lost like any write that all its disks have lost.
- `atLeast` says "not found" for an old write that went with a retired site. A seed in which every run collects showed that.

## `erased` came early

The fault that [2162](2162-the-check-after-the-last-fix.md) found by reading is real: see `a-second-collection-hides-a-kept-marker`. Its proposed fix would have left the first move unerased for good. That move now goes by the later one.
A seed showed a second way: a late replica still had a kept marker in a later copy that the others had purged. An erasure now waits for that too.

## A patch's 4 MiB cannot go while a site is cut off

Let another site have set one name, unseen. If this site removed that name later, the removal must win, and otherwise the other site's patch must stay. So the row has to tell every set of removed names from every other, and grows with them while the document stays small. A site in a cut must go on serving, so it must at some size refuse, or merge wrongly.
While the sites hear each other, the names could be forgotten after a round on that key in every site. That was not built. It needs a new merge, which earlier nodes would get wrong in a rolling restart. Forgetting by the age of agreement is cheaper, but a failed patch that surfaces would then give one version two texts.

## A feed's expiry

The simulator excused every 410 in runs with short logs. It now wants a cause: entries were dropped, and the feed was as far behind as logs last, or the cap is small, or a node's clock was wrong. After a retirement, the feed must not have caught up since the move. After a lost disk it is as lax as before.
Reading for that showed that a feed could be told `caughtUp` though its positions had not been stored, and so fall behind unawares. It no longer is.

A feed still expires early at a log's cap, and when a log goes with its sites. The feed could scan the tables instead, as its consumer is told to. That was not built, and would not report a collected deletion.

## Reading a feed ahead

A server that read ahead would seldom get the next call, as clients take their servers in turn. So the client does it, by a call that passes over one ack without storing it. The ack now comes first in the answer, and the next page is asked for before this one is parsed.

With 100,000 changes in one site, on a machine at a load of 107, the old client took 10,777, 11,678 and 13,007 a second, and the new one in turns with it 12,601, 16,011 and 17,712.

## Broken on purpose

The history checkers had met only made-up histories and the simulator. Each of these ran in a short scenario on real processes.

| the fault | what the checker said |
| --- | --- |
| `atLeast` does not wait | 803 `NOT_AT_LEAST` |
| A listing's page leaves out its first key | 1,228 `STALE_READ` and 416 `LOST_WRITE`, in the same run |
| A feed skips one change in five | 1,932 `CHANGE_NOT_REPORTED`, in the same run |
| One false condition of a put in ten passes | Two creates of one key had both won |

Patches and expiry have the same checker as conditions, and were broken only in the simulator.
