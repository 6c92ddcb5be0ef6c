# 2020. A saturated server, and a backlog beside clients

## New connections starved

A server and a node shared one core, and were offered 25,000 requests a second, about five times what they serve. A new connection's first get then took up to 27 s, and was answered only when the overload ended.
Two allowances were counted in turns of the loop, and a saturated loop's turns are long: Netty accepts 16 connections in a turn, and connections without a token got 2 ms. Both now grow with the time that the last turn took. They were not measured apart.

Under overload every read is also slower than 8 ms, and so asked the third replica. Hedges are now a tenth of the reads, beyond a burst of 1,024. Past that, a read waits for a node that is answering others, and passes over a silent one after 200 ms. Its gain was not measured alone.

| one run each | before | after |
| --- | --- | --- |
| longest first get of a new connection | 27.4 s | 1.4 s |
| p99.9 of reads, over the run | 25.6 s | 2.4 s |
| served in the 20 s of overload | 100,000 | 83,000, with a profiler attached for 8 s |
| p99 of reads, 5 to 10 s after it | 68 ms | 44 ms |

The excess now gets `429`, where it used to wait unseen in the kernel. So a cold server that is overrun refuses more than it did.
A shorter queue was considered, as requests take 1 to 2 s past saturation. It would also refuse requests on a machine that is only slow for a moment, so it was left.

| tried on one core, at 2,000 requests a second | µs of the server for a request |
| --- | --- |
| G1, as shipped | 140 |
| the serial collector | 134, too little for its long pauses |
| and the quick compiler alone | 198 |

Half a minute after a start, the compilers of a node and its server still took 45% of their core.

## A backlog of another site

Three nodes and a server on one core served 250 requests a second, when a cut healed with 300,000 documents behind it. The reads' median went from 3 ms to 771.
Lookups of over 32 keys now have threads of their own. Beside clients, a page is stored in steps of 128 rows, and streams get an eighth of a page in each sync, plus four times the clients' bytes.
Together those gave 500 ms, and 1,109 for writes in place of 1,770, in one run each. **So clients still do not go first on a full core.** In a profile, compiling and collecting took 43% of the nodes' time.
Resting between steps was not built, as it would slow replication on slow disks too.

## A killed node

At 10,000 requests a second on six cores, the reads' p99 went from 8 to 32 ms to 112 and 609 in the 5 s after a kill, in the two clusters of the quietest run. No request failed.
In those seconds the compilers took 1.2 cores, against 0.2 before, so we take the cause to be compiled code that is thrown away at the first failure.
`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` was a wrong guess: the compilers still took 0.8 to 1.0 cores. Four clusters shared one disk, and in the runs on a busy host requests also failed, for reasons that were not recorded.
