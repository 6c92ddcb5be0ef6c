# The baseline

Commit **5b64853**, copying and sweeping through CQL alone. One run, on a quiet machine of 32 cores: 4 sites of 3 nodes, 80 ms apart.

    ./decant lab bench move --cql-only --megabytes 500 --json

| figure | |
| --- | --- |
| capacity, and traffic | 2,816 requests/s, and 1,408 |
| MB/s until promoted | **5.9** (84.7 s) |
| CPU a row | **1,910 µs**: storage 1,779, movers 86, servers 22, the link 14, clients 14 |
| p99 of reads / writes, ms | before 6.9 / 13.2, during **138 / 414**, after 4.9 / 9.1 |
| the same on the moving tables | before 6.8 / 13.8, during 160 / 457, after 5.1 / 9.4 |
| `smallMoveSecondsP95` | 2.58 (median 2.22) |
| failed requests | none in those three windows |

**By its own rule this run does not count:** p99 was at least 20 and 31 times the quiet one, where 1.25 is allowed. It is the baseline all
the same, as it is what the first whole version did.

**What is missing.** We cut the run off at 270 s, during the references, so it has no `rawCopy`, no bytes between sites and no verdict of the
checker. It is a quarter of the intended size, since loading 2 GB alone took 207 s (0090). The only whole run of this path was on a busy
machine with one node a site and 60 MB: 4.1 MB/s against `rawCopy`'s 66, 3.17 bytes between sites for each byte against 3.0, and 0 violations in 580,000 answers.

**Wrong guess.** From journal 0009 we expected about 375 µs a row: 235 to copy and 140 for four sweeps. It was five times that. Those
figures came from a ring with nothing else to do; 0090 has what a profile showed.

Three whole runs of this commit, at 400 MB, are in 0045. `--cql-only` is kept, so any later commit can be set beside this path on the same machine and day.
