# What reviews and whole runs found

Nodes, sites, the newer calls and the speed work were written side by side. This is what came up once they were together.

## By reading

Reviewers who had written none of the code found seven faults.

| fault | what became of it |
| --- | --- |
| Two ways for a proposed version to undo an acknowledged write | Proposals were taken out (1821) |
| A fill to a group without holders never ended | Refused, with a unit test |
| The word for a successor that never voted displaced the living holder: a stale read | Fixed, with a test. No seed could have found it (1841) |
| A feed skipped a retired site's groups in silence; feeds failed for ever once an emptied ring was off | Both reproduced as stories, and fixed |
| `batch expire` could erase the copy of another move's rollback | Fixed, with a test |

## Whole runs

| commit | what failed | cause |
| --- | --- | --- |
| db36ba4a, on 12 cores | four jobs | Seed 173, two stale expectations, and a port that answered key updates without end. All were mended by their authors |
| da49c91c | seed 201 | The checker held a new feed to the beginning of the one before it. A reviewer found the mended check as strict |
| a25e8ae0, seeds only | seed 116 | A site that lagged made a group on a node that had been drained and removed. No replica of it could vote, so a drain never ended. The first guess, a lost line in the node's index, was wrong |
| 06f23097 | `power-loss`: "a loss of power was taken for damage" | RocksDB said "checksum mismatch" on opening. No write was lost |

The disk of that last run was not kept. A log whose length reached the disk before its last pages gives that very message in a unit test, so that is the likely cause. After a reboot, a last record with a blank sector and nothing intact behind it is now cut off.
That only makes the disk old, which a join makes up for. A flipped byte still counts as damage.

## Still open

- The fix for seed 116 admits a successor without an operator, if the first holder's node is gone and the group shows no bytes. A reviewer found that right for its case, but not proved: silent replicas show no bytes either. It should ask for evidence that the group never voted.
- Checks that are weaker than their promises: the wide run allows more than three readings after a mover's crash, so that limit is **not shown**; the feeds' checker excuses every 410 once a group's sites are retired; and the five of 1841.
- By reading only: a group whose recording fails before it is listed on all its nodes may never vote, and would hold up a drain.
- A saturated server seemed to starve new connections for over 30 s. That was not looked into.
- CI's 300 seeds shift with every change. Whole sets had 1, 6, 0, 1, 1 and 0 failures, so 10,000 would not pass yet.
