# What the fixes cost

555dafc against 14c51518, which has the first fix of every case, but not those of 0700 and on. They ran in turn, three times each, on 32 cores that ran nothing else,
with `cluster up --sites 2 --nodes 3 --servers 1 --movers 1 --shared-ring --node-heap 2048` and then `node lab/src/test/cases/time-the-basics.js DIR`. There was no other traffic.

| median, and range | 555dafc | with the fixes |
| --- | --- | --- |
| a put over HTTP, one at a time | 4.7 ms (4.3 to 5.0) | 4.7 ms (4.2 to 5.1) |
| the same with a reservation, as the Java client sends it | | 4.9 ms (4.5 to 5.6) |
| a move of 0.4 MB, to its purge | 1.21 s (1.16 to 1.23) | 1.22 s (1.13 to 1.25) |
| writing 1 GB in batches | 23.8 s (20.6 to 24.6) | 21.8 s (18.4 to 26.4) |
| a move of 1 GB, to its promotion | 4.1 s (4.0 to 4.6) | 4.5 s (4.4 to 6.5) |
| its rollback, after 1% was rewritten | 1.34 s (1.30 to 1.59) | 1.39 s (1.31 to 1.45) |
| from `expire` to the purge | 0.44 s (0.44 to 0.54) | 0.48 s (0.47 to 0.51) |
| the whole run, with the cluster's start and end | 114 s (113 to 121) | 127 s (125 to 132) |

Only the last row lies outside the old range. Its 13 s are not in the timed parts: the script's reserved puts, which 555dafc skips, take about 10 s.
The move of 1 GB is probably a tenth slower, and one run was much slower. Not measured: moves under traffic, batches, and anything on separate machines.

What the fixes cost in availability and formats is in each one's file. The largest:

- A site whose nodes reboot in a cut waits for the other sites, or for an operator (0524).
- While a replica is down, every carry compares its shards in full. A cancel past `copied` with a dead destination takes 10 s longer (0500, 0501).
- A catalog node that may have lost the server registry stays shut for a lease (0504).
- A retirement is refused while a ring cannot be fenced (0562), and a move while its table has 64 copies (0665).
