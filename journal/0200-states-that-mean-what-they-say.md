# States that mean what they say

**Problem.** Two faults, with one cause.

- The customer asked for five states: mirror created, mirroring writes, copied, consistent everywhere, promoted. After journal 0110, `mirroring` mirrored nothing,
  writes went to both storages in `copied`, and `consistent` compared no sites and was skipped unless the move was held.
- A move stranded writes that had not replicated yet. With `hot` lagging by 25 s, 200 keys written in us-east just before a move to `cold` showed in us-west after 390 s.
  They had landed in the retired storage there. Each site filled its target from its own source, bulk loads leave no hints, and nothing looked across sites.

We had been proud that "a move never waits for replication". That sentence was the fault: a move that does not wait for a write must carry it.

## The new order of work

| step | each site, before it confirms | cost |
| --- | --- | --- |
| CREATED | loads the target; takes marks in the change logs; gives the other sites' *sources* what it acknowledged before the marks; verifies the target; catches up in rounds | what is stored, while no client depends on the target |
| MIRRORING | shakes hands, then sweeps what the logs show since the last marks | what changed |
| COPIED | gives the other sites' *targets* what it acknowledged since those marks | what changed |
| CONSISTENT | nothing. It is written when all have confirmed COPIED | |

A write from before the marks is in every site's source before any site sweeps, so the sweeps carry it. A later one is carried at COPIED.

## How to compare the sites

| option | |
| --- | --- |
| wait for equal digests | In a prototype with two sites 2 s apart and 1,000 zipfian writes a second, 16 of 6,250 buckets were never equal in 249 passes |
| read the whole target at a quorum of every site | Sound, and it is what happens where a log says "unknown". It costs what is stored, while clients pay for two storages |
| each site sends the others a frozen list of versions | Ended in 1.0 to 3.6 s in a prototype. It needs a new channel between sites, with its own security and its own faults |
| settle the source at COPIED, and sweep once more | No marks need storing. But there are two sweeps while mirroring, and `consistent` would be written before it is true |
| **read the changed keys at a quorum of every site** | Cassandra sends digests, and repairs what differs before it answers. The list only shrinks, hot keys end like any other, and no new channel is needed |

The last one has a price: under a lag of the ring such reads time out, so the move waits for the lag to end. It mostly waits in `created`, where clients pay nothing.

## What we got wrong on the way

- **The first marks were to be the repair's cursors**, saved as CREATED was confirmed. But after an import the cursors are far behind, and that backlog would have been worked off while mirroring.
  The move now does that part itself, beforehand.
- **A mover that wakes from a pause could store later marks** after other sites had swept, and the writes between the two sets would be nobody's. A baseline is now stored only if none was there after its work had ended.
- **Sites need not sweep from the same storage.** A promotion that failed may have surfaced in one site only. Each confirmation now names the primary that it worked from, and if they differ every row is compared.
  In 150 random runs, 146 comparisons went that way.
- **A load can copy a failed write** from the one replica that has it. The new storage then has a row that the old one's quorum lacks, and a rollback that carries "what changed since the load" loses it after a client has read it.
  So the verification goes both ways (`a-load-meets-a-failed-write`).

These four were found by reasoning about the design, before the simulator ran it. Each of the five new safeguards has a story that breaks a promise without it.

## What fell away

A repair that overlapped a move had to sweep the primary into each joining storage, and start again if the live set changed (journal 0006). A storage now does not become consistent without the writes that were
acknowledged before it joined, so the repair only settles what is live. The safeguard `repeat-repair` is gone, and its story now shows the same interleaving coming out right without it.

## What it costs

- One more round between sites in every move, and a second if the source has writes that the repair has not reached.
- A cancel compares the sites too, so that `consistent` is true of every order. If the cancelled move's destination is dead *and* already live, *and* the source lags, clients fail until the lag ends.
- On rings without change logs the comparison reads the whole table in every site.
