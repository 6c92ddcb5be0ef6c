# A backfill that loses to every write

**The problem.** A trial migration imported an old dump over a newer live write. An import must yield to whatever clients have written, in any site and at any time, and cost no round for each document.

## The options

Only the last was built. The first three fell to a counterexample.

| option | why not |
| --- | --- |
| `If-None-Match: *` for each document | It takes a round, works only in the home, and brings back a deleted document |
| A plain row with the least version | A conditional creation has the least root, so that row overrules it. `--without backfill-below-conditions` is this design |
| One version for all backfills | Two imports with different texts would share an `ETag`, and a condition could then replace a text that its client never read |
| **The least root, and a turn at time 0 whose tag is a hash of the text** | Chosen. It needs no new kind of cell, and all tries are one write with no reservation |

**Patches.** A patch dies with its turn, so a rival backfill with a greater hash would take it away. A patch therefore lifts the row to one turn above all backfills. That turn is the same for every text: with the hash kept, two sites' patches of different backfills would not both stay.

**Wrong guess.** The turn was first to be at time 1. `Stamps` would then have taken about one backfill in 128 for a round of its own site that the ballots had forgotten, and dropped the open writes. Reading found that.

**The read before the write** is not what makes it safe. It lets the first import's text stay, and tells the caller what was skipped.

**Collections.** A backfill is below every floor, so the rule for an expired reservation covers it. One that was sent before the floor rose goes on only together with the key's row, and otherwise gets a 503, and then 410.

**What it gives up.** A creation whose round has found the key absent succeeds, though a get may meanwhile have shown a backfill. Preventing that takes a ballot for each document.

## Checks

Each of the three rules has a story that fails without it. Random seeds are weaker: of 12 seeds, one failed without the first rule, and none without either of the others.

## The cost

One site of three nodes and the command, all on two cores of a busy machine. Each table had 60,000 documents of 445 bytes, and the two kinds took turns. The figures are the cluster's CPU in µs a document, after one pair to warm up.

| | put | backfill |
| --- | --- | --- |
| Import | 187, 169, 167 | 183, 150, 174 |
| The same in seconds | 13, 12, 11 | 10, 8, 8 |
| A later move | 25, 22, 23; then 20, 20, 24 | 31, 27, 26; then 25, 26, 24 |
| Import, with `--frugal` | 252, 220, 242 | 249, 194, 240 |
| A later move, with `--frugal` | 28, 25, 25 | 58, 55, 59 |

**What still binds.** A backfilled row is 55 bytes larger until a plain write replaces it, and a move costs it about a fifth more. With `--frugal` it costs over twice as much. The likely cause is that an amended cell's fingerprint is a SHA-256, for which the first compiler has no intrinsic; that was not profiled. The turn's tag could serve as the fingerprint, but fingerprints are stored and compared between releases.
