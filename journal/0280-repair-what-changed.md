# Repair what changed

**Problem.** Only a round over every table moved "sites agree up to". On 24 machines it stood still for 36 minutes with 5.8 GB, and over 1.5 PB a round would take years. The trail (0101) found recent writes
sooner, but it had gaps by design, so nothing could rest on it. Storage nodes now keep change logs, which are either whole or say that they are not.

**What it is now** is in docs/repair.md (`docs/repair.md` at 8daf97dd). The trail, its hook in every write, the alarms, the watch for restarted nodes, the 16 buckets and the urgent round are gone.

## Who reads which log

A write is in three logs of its site, and must be settled after the *last* of them has it: before that it may be on one replica, which a quorum read can miss. Only one of these was built.

| option | for | against |
| --- | --- | --- |
| a mover for each node | spreads evenly | each key is settled three times |
| a mover for each share of the shards | once, and spreads evenly | every mover reads every log, and a node's cursor is the least of several |
| **a mover for up to 16 nodes** | once on a ring of up to 16 nodes a site; a cursor has one writer | up to three times on a larger ring, and one mover does all of a small one |

Each stored line is true by itself, so two movers that both think they own a node can only lose time. A line's stamp is the stored one plus one, and no clock.

## Pace

The urgent pace gives way to clients down to 256 KiB/s, or 64 statements a second, and learns what is usual only while it is idle. A repair that is always at work would never learn that, and could fall behind
for good. It would also begin each round by speeding up until clients felt it. So a round has a pace of its own, twice the rate of the writes, and only a backlog uses the urgent one. This is reasoning; we did not build the other.

A round is a minute, because a statement costs far more than a key in it. With 3,200 shards and some hundreds of writes a second in a site, half a minute would double the statements. That is calculated too.

## A gap

The first sketch was: take a mark, repair all that the node holds, then set the cursor to the mark. On a large node the log would overflow during that repair, and it would never end. So the log is followed from the mark meanwhile.

Which storages? Not a target that is still being filled: each site fills its own, and a read at every site's quorum would send the difference across. But the retained ones, since the cursors speak for them too.
The simulator's new check at first held the cursors to *every* write, and failed at seed 61 on a copy into a target that was cancelled before it joined. The check was too wide, and the cursors' contract now says so.

## What we saw

The simulator checks each cursor and each "agree up to" against the store as it is sent. Random runs caught the removal of each rule: `repair-retained` at seed 6, `repair-gaps` and `settle-before-cursor` at 10, `every-log` at 81.

On one machine that was badly overloaded by other work, so times are weak evidence. Short forms, two runs of `backlog`: the cut's writes were read back 12 s after healing in both, and the sites were known to agree after 30 and 34 s.
In two runs of `planted`, the restarts cost no full repair but that of the node whose log was deleted, and 1,000 planted rows were there 33 s after the movers woke.

One run on 2 sites of 3 nodes: an import of 205,000 documents in 49 s, then 1,500 requests a second on 50 tables of 16 shards. Five looks found "sites agree up to" 46 to 81 s old. A minute after the import, 184,000 of its keys had been settled,
72 to a statement. Under the traffic a minute had about 10,300 keys in 1,530 statements. Between the sites went 330 KB/s in each of two minutes, and 306 in one with the movers paused.
The storage nodes used 3.4 and 4.1 cores in those two, and 3.4 in that one, so this machine cannot say what share of the CPU a round takes.

`lab bench repair`, small: 2 sites of one node, 20,000 changed keys, one round a point. A window was 71 s, the last 82.

| idle | storage CPU, s | with nothing changed | bytes between sites | with nothing changed |
| --- | --- | --- | --- | --- |
| 20 MB | 32.3 | 17.3 | 830,297 | 257,385 |
| 200 MB | 20.4 | 15.7 | 829,235 | 256,554 |
| and 2,000 tables | 34.7 | 27.7 | 1,232,342 | 259,147 |

A key of 1 KB costs 29 bytes between two sites. The first point's CPU is a cold JIT, so the benchmark now warms up for longer. Idle tables raise the CPU also with nothing changed: we take that for the movers' scan of the catalog,
which is not part of a round. We did not find out why the last round sent more; its tables had been created seconds before.

## Left open

- **The code did not shrink.** `core/repair` had about 1,150 lines and has about 1,400. Rings without logs still need a full repair that hurries after a cut, and a gap needs one too.
- A gap costs what the node stores, at 16 MiB/s at most, and holds "sites agree up to" back meanwhile. So does a node that is gone, until an empty one is started at its address.
- A node that is taken out of the ring takes its unread log with it. Its neighbours have logged the same writes, but perhaps before they were on a quorum.
- The periodic repair has one fixed rate, and would not end on a large ring.
- A write that failed in its own site, and reached only another, is in no log that is followed. It waits for the periodic repair.
- On a ring without logs, a node's restart no longer hurries the repair. Only a cut does.
