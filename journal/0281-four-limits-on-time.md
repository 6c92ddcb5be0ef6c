# Four limits on time

[0290](0290-checking-the-new-lifecycle.md) left four long scenarios that missed a limit on time. We logged each round's pending keys and paces, and ran variants side by side, each on a
virtual machine of 8 cores. Those differ in speed by up to twofold, which is more than most variants did. No scenario was changed.

**`rush` still misses its limit, and `backlog` does on a slow machine.** The two `stranded` got better. No scenario ran to its end with all the changes together.

## What the logs showed, and what changed

1. **A round began with a burst**: 6,300 keys in 2 s, at a pace of about 300 a second. A statement paid what recent ones had cost, which after failed and empty ones is nearly nothing, and refunds built up credit.
   It now pays for its keys as it is sent. The simulator's worst second was 1,412 keys, and is under 400.
2. **Stranded writes waited behind their own table's import.** When the lag ended, 34,000 keys were pending in each site, in hash order, and went at 250 a second. A shard's newest keys now go first. Pending keys take more memory for it.
3. **A move settles its table's recent writes beside a load** that takes over 2 s, for when no round meets the lag. Our first form settled the import too, which the verification then read again, and it did not suffice. It now leaves a backlog to the repair.
4. **A cut halved each statement down to one key**, and keys without rows never raised it: 1,764 statements for 152 KB. Sizes are now forgotten after a failed round.
5. **The copy's floor is 12 MiB/s**, not 8. The two tables count as 400 MB, beside the table of mixed sizes. From `created` to `consistent`, with the lag before the move, the slower took 53 and 178 s at 8 (with 1 to 3), and 20, 26, 52, 58, 77 and 96 s at 12.
   We did not measure what that costs clients.

## Every run

A has the first form of 3. B has 1 to 3. C is B with 4, D is B with 5. "Urgent only" drops the steady pace after a failed round. "Low floor" lets the urgent pace fall to 32 KiB/s whenever clients notice it.

| `rush` on | p99 of writes after healing, and normally, ms | times (limit 5) |
| --- | --- | --- |
| A, urgent only | 129, 91 | 1.4 |
| the same, and 12 s of waiting for hints | 250, 58 | 4.3 |
| the same, but 4 statements at once | 102, 19 | **5.3** |
| A, urgent only, which rises slowly | 338, 23 | **14.9** |
| the same, and 8 keys a statement | 302, 30 | **10.1** |
| the same, but bytes count fourfold | 219, 97 | 2.3 |
| B, three runs | 270, 46; 394, 58; 219, 23 | **5.9, 6.7, 9.5** |
| B, urgent only | 181, 42 | 4.3 |
| C, two runs | 586, 43; 139, 266 | **13.6**, 0.5 |
| C, low floor, three runs | 122, 39; 408, 90; 328, 12 | 3.1, 4.6, **26** |

Whether a run passes depends mostly on how bad its 30 s of "normal" were. Ordinary rounds, a minute after healing, also raised p99 to 100 to 350 ms, mostly when they read large documents.

| scenario | on | |
| --- | --- | --- |
| `backlog` | A | passed: read back in 40 s, agreed in 164 s |
| `backlog` | A, urgent only, rising slowly, 12 s of waiting | **failed**: 78 s. Stopped there |
| `backlog` | A, urgent only | stopped before it had read back |
| `backlog` | B | passed: 40 s, 250 s |
| `backlog` | B | **failed**: 78 s, 293 s. The machine managed 22 statements a second, and p99 of writes was 1.6 s already in the cut |
| `backlog` | C, low floor | passed: 41 s, 108 s |
| `stranded-no-hints` | A | **failed**: 272 reads lacked a write 30 s after the lag, and the moves took 146 s |
| `stranded-no-hints` | A, urgent only | passed |
| `stranded-no-hints` | B | passed |
| `stranded-no-hints` | B | **failed**: no late read, but its moves took 178 s |
| `stranded-no-hints` | D, two runs | stopped for lack of time. Both cases with the lag before the move were consistent in time, with no late read |
| `stranded-no-hints` | C, low floor | stopped in its first case, which had not ended 4.5 minutes after the lag. We did not look why |
| `stranded` | A, urgent only | passed |
| `stranded` | B | passed |
| `stranded` | D | passed |

No record had another violation. In the simulator, seeds 1 to 400 passed on A and 1 to 600 on C.

## What is open

- **`rush`.** Urgent only is not in, since the steady pace carries most of `backlog`'s keys while the urgent one yields. The low floor is not in: it did not clearly help, and may slow the repair of a gap eightfold under load.
  The first 15 s after healing were the worst in most runs with every variant, so the hints themselves may be part of it.
- **The sites took longer to agree after `backlog`** on B: 250 and 293 s against 164 and 179, with a limit of 360. We do not know whether that is the machines, or that an import is no longer read in hash order.
- **`backlog` needs a statement for each of 1,500 tables in each site**, so a machine that is already saturated misses the minute.
