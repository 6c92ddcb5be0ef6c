# A policy is a timer, and its batches are its record

**The problem.** A person had to plan and start every batch. The plans also saw what was not so: a backup counted as a use, a write as two, a table's rate was divided by its shards, and a use could be published five hours late and pass for idleness meanwhile.

There is no consensus to elect a runner with, and a policy must still order a move once and keep to a budget. The choices below were argued, and then tested in the simulator. No rival was built.

| question | choice | what it replaces |
| --- | --- | --- |
| Who runs policies? | One mover of the first site runs all of them in turn, and drives their batches | A home for each policy. Two policies could then order one table from two movers at once. A move needs every site anyway, so one home costs no availability |
| What has a policy spent? | The sum of its batches of the last day | A ledger, which a crash between the batch and the entry would falsify |
| What if a paused runner wakes? | Runs are numbered, so both plans get one name. Each is written before it looks for the other, and one that finds the other orders nothing | A lease, which no paused process heeds. `PolicyTest` pauses a runner as it writes its batch |
| How does a window stop a copy? | Every mover reads the policies, and sits the move out | A pause among the move's facts. One that landed late would stay for good, and it would mix with operators' pauses |
| When is a table idle? | Up to the time to which every server says that it has published, and not at all while a site says nothing | Up to now. A server with 400 tables is six periods behind |
| Which shard is hot? | Each server publishes 512 samples of hashes a period. A shard's count less three standard deviations must be over the rate | Counters for each shard, which grow with 65,536 shards, and cannot tell one key from many |

A request costs what it did, one look in a map, and also a look at the clock and at most one random number. A server writes two rows a period, and at most 128 uses, however many tables it serves. A table that it has not seen lately is written within 100 ms, so that the check as a move begins sees it. The period is 15 s, and as short as 2 s only while a policy needs that. None of this was measured at 600 servers.

The samples are 40 bits of hashes, and never keys, since an erasure must leave no key in the catalog. `top keys` looks the key up by its hash.

## A dead mirror

A batch's cancel is void if its own site has confirmed the promotion. That is too weak for a cancel that nobody asked for: the site with the dead mirror cannot confirm anything, so the cancel would roll back a table that the other sites had switched. So any promotion that any site sees makes an unasked cancel void. `DeadMirrorTest` parks such a cancel across a promotion.

## What still binds

- A server that crashes loses the uses that it had not published, unless they were a table's first for a while.
- A rebalance line is checked only for its pin, and for whether its table has moved since. Whether the ring is still uneven would take a whole plan.
- A burst, such as an import, counts as a rate, and can have a table split or warmed.
- Batches are never deleted, and each mover lists them all every ten seconds. Policies make more of them than people did.

## On real processes

`week-wide`, in its short form on three cores, one run: the four tables that should move did, once each, and none of 11,867 usual requests failed. Six disks went from between 1 and 57 MB to between 32 and 40, within 12% of even, in 42 s. The short form of `week`, which CI plays, took 157 s there.
