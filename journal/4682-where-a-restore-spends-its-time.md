# Where a restore spends its time, and scenarios on an archive

## A restore

`lab bench backup --megabytes 500 --movers 1 --rounds 3 --restores 2 --rate 0 --quiet 5` ran once, with three nodes on three cores of a busy machine. Its two restores took 164 and 112 µs a row, and both were equal to their source. The threads' CPU, summed over all processes, was:

| µs a row | first | second |
| --- | --- | --- |
| The event loops | 49 | 50 |
| Compactions, until the benchmark took the cluster to be at rest | 57 | 7 |
| Flushes | 21 | 19 |
| The disks' writers | 14 | 15 |
| Garbage collection | 8 | 9 |
| The optimizing compiler | 10 | 6 |
| The workers, which read and unpack the files | 5 | 4 |

**The target of about 50 µs is missed, and nothing was changed.** Even with loops that cost nothing, the rest is over 60. Only a restore that ingests files, as a move does, can reach it: that is the first option of [4321](4321-a-restore-is-ordinary-writes.md).

## A point after 1% has changed

In the same run it took 0.54, 0.45 and 0.28 µs for each of the table's rows, which is 3.2%, 2.8% and 2.5% of the full points' CPU. **That misses 2%.** A point of the unchanged table took 0.33, 0.19 and 0.14 µs, so about half is a fixed cost of a tenth of a second. The rest is 1.2 to 1.6%. A larger table should therefore meet the target, but none was measured.

## The other scenarios, with `cold` as an archive

`lab faults NAME --short --archive` played 17 of the 48 scenarios, and all passed: `erasure`, `old-disk`, `empty-disk`, `site-crash`, `kill-each-step`, `rounds`, `backups`, `woken-mover`, `lost-logs`, `ghost-promotion`, `paused-node`, `site-reboot`, `two-bad-disks`, `cut`, `home`, `reads` and `week`. A first run of `two-bad-disks` was stopped by hand to free its cores, and had not failed. The others have no recorded run on an archive, and CI plays none with that option.
