# Compaction, put off

**Problem.** A load is compressed once in a site, but a compaction compresses it again on every replica. In a profile it was 73% of a target node's CPU.

Four loads of 500 MB, one after another, onto one `cold` replica (`T8`), waiting for compaction after each:

| | µs a row on that node | files at the end | a point read, µs of CPU |
| --- | --- | --- | --- |
| stock unified compaction | 33.3, 27.4, 24.0, 23.6 | 7 | 413, 430 |
| **loaded files left alone** (`PatientCompaction`) | 18.5, 12.9, 12.8, 11.5 | 56 | 449, 427 |

A rewrite costs about 12 µs a row a replica: on three replicas, more than the load and the sweep together. It buys little, since
loaded files hold different rows and a read passes them at their Bloom filters. A larger fan-out for the whole table would spare them too, but also
the flushed files, which do hold the same rows and cost a read a seek each.

So a node keeps up to 128 loaded files that span partitions, and 2,048 of one partition each, and then merges the smaller half. Large shards are loaded one by one to be of the second kind.

**This is debt.** The benchmark never reaches those counts, so its CPU a row leaves out a rewrite that a ring which keeps taking tables
pays in the end: about 140 µs a row over four sites. Reads were not measured at the full counts. A node that restarts compacts as stock does until its next load.

**Giving space back** is Cassandra's own garbage collection, file by file, so a wrong request can lose nothing. After the purge of one of three
loaded tables of 500 MB, three replicas went from 1,832 MB to 1,222 MB within 10 s, for 18 µs a row. For 5 GB in 256 files, on an overloaded machine, 10 s freed only 0.8 of 2.0 GB; the rest followed.
