# Which replicas a read asks

**The problem.** A read asked two replicas, and the third after 8 ms. A node that had been late was passed over for 500 ms, and then got its full share again, whatever had become of it. So a paused node cost 8 ms to some 1% of reads for as long as it was paused, a node that came back took two thirds of all reads in its first second, and a pause of 3 ms for a collection or a move's work held up every read that met it. At 60% of capacity the reads' p99 was 2.2, 3.4 and 22 times the calm one when a node was killed, paused, or returned.

**The rule** (`ReplicaChoice`). No read depends on a node that is likely to keep it waiting.

| the node | how a server knows | what it does |
| --- | --- | --- |
| is *late* | It has failed and not answered since; or it has owed a small read for three times the usual time and 0.5 ms; or its average is over twice the middle one's and 0.5 ms | Asks it last. One small read in eight also goes to it, and nobody waits for that |
| is *unsteady* | Its answers say that it has had a move's call in the last 500 ms; or it has failed in the last 30 s | Leaves it in its place, and asks the third replica too |

The reads that nobody waits for are what warms a node that has come back, so no process runs a warm-up, and tests pay nothing. Only reads of up to four keys are timed or sent to a third replica.

| option | why not |
| --- | --- |
| An earlier hedge | It gained nothing dependable in a study, and costs a timer's wake-up every millisecond |
| Always asking three | 12% of the loops' CPU, and half as many reads from disk again |
| Steering away from a busy node, in place of asking three | In a ring of three all are busy at once. And the third replica's cache lacks the key |
| Comparing a node with the fastest | The node on the server's own machine would make both others look slow |
| Two kinds of late, without times | Built first. A paused node then tied with one that was late for a millisecond, and won half of the time: p99 stayed at the hedge's 8 ms |

## What it gains

`lab bench outage --megabytes 40 --warm-up 22 --quiet 4`, on 16 cores, in three alternating runs of c3ad84e4 and of this rule. Each finds its own capacity. **The host was short of CPU in the first three runs, and the warm-up was too short:** the calm window is often slower than later ones. So these are milliseconds, and no ratio of them should be trusted. No request failed, and no promise was broken.

| reads' p99, ms | c3ad84e4 | the rule |
| --- | --- | --- |
| requests a second | 3,300; 3,500; 12,900 | 6,600; 12,300; 13,200 |
| calm | 10.8; 17.8; 10.7 | 11.1; 12.3; 7.9 |
| killed | 38; 37; 17 | 20; 8; **149** |
| returns | 18; 50; 18 | 7; 27; 14 |
| paused | 9.1; 8.9; 12.1 | 6.0; 14.0; 7.6 |
| resumed | 9.0; 6.7; 10.6 | 6.4; 7.4; 18.7 |

The 22 times of a returning node did not show on either side. That study's processes shared seven cores, so it was probably the new JVM's compilers beside the others' loops. With a core for each node, at 7,000 requests a second, one run each gave 32 ms without the rule and 12 with it, beside calm ones of 12 and 7.

Beside small moves, switched every 3 s in one warm cluster on a crowded machine, four turns each:

| reads, p50 / p90 / p99 in ms | other tables | the moving table |
| --- | --- | --- |
| neither half | 0.97 / 3.28 / 7.9 | 1.45 / 5.68 / 14.4 |
| only the late nodes | 0.92 / 2.84 / 7.1 | 1.40 / 5.08 / 17.1 |
| and asking three | 0.74 / 2.21 / 9.2 | 1.10 / 4.43 / 10.8 |

The p99 there is the machine's noise: a calm one was 7.8, and one turn of the last line had 25.

## What still binds: a kill throws away compiled code

The full compiler leaves out every branch that has never been taken. A server's first failed call takes about 40 of them, by the JVM's own record: in `CompletableFuture`, in the selector and Netty's loop, in `Peers`, `Poll` and `NodeLink`. Those methods then run at less than half their speed until they are compiled again. By quarters of a second, the p99 was 21, then 91 and 61, and then 9 ms. In the worst quarter of another run, a third of the loop's samples were in the interpreter, and a quarter in linking lambdas and loading classes for the first look at the group's successors. A neighbour of the node lost 14 such branches. No choice of replicas helps against that, and forbidding the compiler its traps failed in [2300](2300-what-is-left-in-a-request.md).
The remedy would be a drill: while a server is still being profiled, it breaks a spare connection now and then, with a call open. That was not built. Nor does anything warm a server before it is ready.
