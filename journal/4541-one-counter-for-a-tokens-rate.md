# One counter for a token's rate

**The problem.** Each server saved up a second of the whole rate, so a first burst on 150 servers was 150 seconds' worth ([3415](3415-bursts-below-a-rate-got-429.md)). A client that changed servers was refused below its rate ([3535](3535-a-client-below-its-rate-changed-servers.md)). Even parts, claims and a mover's caps had each mended one of these by worsening the other.

| option | why not |
| --- | --- |
| Claims that tell what each server has spent | Every server reads every other's line, which grows with the square of the servers |
| Each server spends an even part on credit | With a rate below the number of servers, the least credit of one request makes the burst grow again |
| Blocks of a fixed size | A client that sends one request to each server strands its whole rate |
| **One counter in a node's memory, and blocks of an eighth of a server's own recent demand** | Built. It replaces all three earlier mechanisms |

Only the last was built. A server hands its debts to the counter at once, and returns what it has not used after a quarter of a second.

| | before | now |
| --- | --- | --- |
| A burst on two servers, at a rate of 100 | up to 200 | 100 |
| A flood of 8 s on 20 servers | 2,800 or more, by its test's bounds | at most 900, also on 150 |
| 160 gets at once on four real servers, at a rate of 20 | not run | 23 to 25 in 0.4 s, also with each node in turn dead |

The first two rows are `TokenSharesTest`, and the last is the case `a-rate-on-several-servers`.

## What failed

- A node that had failed was at first avoided for ten seconds. Servers went back to it at different times, so two counters were in use, and that burst was 36. Now only a node that is slow is avoided.
- A batch's refund stayed on its server while the site was in debt, and let in 90 requests where 40 were due. An existing test found it.
- After a refusal a server does not ask for 100 ms. A batch is admitted twice, so in a flood each would have been refused for the debt of its own first admission. Reading found it.

## What still binds

- A request waits for one call within the site if its token sends that server fewer than about 16 a second. The latency was not measured.
- While no counter answers, and below format level 6, each server allows the whole rate. Even parts would refuse a client that keeps to one server.
- A node that hangs delays a token's waiting requests by 250 ms, once in ten seconds on each server.
- A scan's cost is known only afterwards. So first scans on many servers can all be let in, and the site then repays them.
