# Rows from another site are foretold

**The problem.** Old disks whose machines have rebooted pass for a loss of power. That join hears only two replicas of each other site, as it must not wait for a dead node. If a write lay on the silent third alone, the site served without it. `AssumptionsTest` showed that, and [3206](3206-a-machine-knew-that-its-disk-was-old.md) argued that it has no fix. That argument assumed that a row can lie on one replica with no trace beside it, which can be prevented.

**The rule.** Before a replica stores rows from another site, one neighbour syncs the sender's vector. A join in doubt that cannot cover such a notice waits for the replica that gave it. After a plain loss of power the site's disks cover every vector that they have sent, so that join waits no longer than before.

| option | why not, or what it costs |
| --- | --- |
| Tell both neighbours of each batch, and sync at once. This was the prototype | Two calls and up to two syncs for each batch, also for one without rows. It missed fetches, whose rows can be newer than their batch. A notice that nobody could cover made every later join in doubt wait for all replicas |
| Foretell a position ahead, and so only now and then | A plain loss of power would not cover it, and would wait for a dead node |
| Send the notice with the last batch that the neighbour gets anyway | No call, but each row would be held for one batch, 100 ms |
| **Tell one neighbour, of batches and fetches that have rows, and let it use a sync that it makes anyway** | One small call. Rows wait up to 50 ms longer if that neighbour is idle. The catalog, backlogs, barriers and joins do not wait for another sync |

Only the first and the last were built.

**A notice must not outlive its use.** The replica may fail to store the rows, and the sender's disk may be lost before its neighbours have followed it. Then nobody ever covers the notice. So a neighbour that still lacks a notice's positions after a few seconds takes all that the teller has, and drops it. The story `a-notice-of-rows-that-never-came-is-dropped` fails without that.

**A wrong guess.** At first a replica whose neighbours were both away took no rows at all, as in the prototype. `JoiningTest` showed what that gives up: a lone replica can hold the last copy of a write whose own two disks are lost. And refusing the row helps nobody, as the site with the old disks then serves without it too, and for good. So after 5 s without either neighbour, the replica stores rows unannounced. Those 5 s were first counted from the first notice that failed, which still lost a write that came just before its site died. They now count from when the neighbours' streams ended.

**What it costs.** Measured once, on four real sites of three nodes at 1,000 requests a second, switching between the three ways on one warm cluster, with four windows of 16 s each. The figure is the nodes' CPU without their compilers.

| notices | ms of CPU a second |
| --- | --- |
| none | 2,576 (2,541 to 2,595) |
| with a sync that is made anyway | 2,614 (2,568 to 2,651): 1.5% more |
| with a sync at once | 2,639 (2,595 to 2,676): 2.4% more |

All processes shared four cores, which were nearly full, so batches grew to absorb work and these differences are lower bounds. Counted from the code, the cost is at most ten small calls a second for each group and other site, whatever the rate of requests. No request waits for a notice. Each step of a move waits one more local round trip and sync in each site that its fact reaches.

One new wait remains. If a sender loses its disk before its neighbours have followed it, one of them reboots, and the replica that was just taking its rows is silent, the join waits for that replica. The rebooted disk may be an old one, and nothing else can tell.

## What no protocol can prevent

Take a write that no other site has stored, and put back the disks that had it, with a reboot. Its server has ended. Every process then has the state that a loss of power just before the write would have left, and gets the same messages. In that run the site must serve, so it serves in this one. The same holds if the write has reached only a replica that was alone in its site and is now silent: all that could have been told were away.

Acknowledging a write only once another site knows of it would end that, and would stop a site that is cut off. `aWriteThatNeverLeftItsSiteIsLostWithItsOldDisks` asserts what happens.
