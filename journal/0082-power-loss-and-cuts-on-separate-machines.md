# Power loss and cuts on separate machines

Twelve virtual machines of 2 cores in four sites, 80 ms apart, each with a storage node and a server, and eight of them with a mover. Clients ran on a thirteenth.
The machines' network costs them CPU, and one run is all that each figure has. The code is from before nodes were given time to recover after a pause.

**Power loss.** kill -9 leaves the kernel's cache alone, so only this shows that a write is synced. But with twelve replicas a lost write comes back from
the others. So two nodes were first cut off from all the rest for 35 s, and held the only copies.

| commit log | what lost power | writes checked | violations |
| --- | --- | --- | --- |
| `batch`, ours | a whole site; later two nodes of another. 230 moves meanwhile | 92,130 | 0 |
| `periodic`, Cassandra's default, as a control (cut off for 20 s) | a whole site | 30,010 | 6,732 reads of lost writes |

The sites served again about 40 s and 60 s after the power came back. Their nodes replay the commit log, and then catch up from each other before they answer.

**A 10-minute cut**, at 2,000 requests a second, 30% of them writes, which kept the machines about 90% busy. The site that was cut off failed 0 of 304,631 requests.
The other three failed 0, 0.1% and 1.9% of theirs in the first 8 minutes, mostly as 429s; one of them had a dead node for 5 of these. There was no violation in 446,000 writes.

We had expected the cut to be the hard part. It was the healing: in the 50 s until the load ended, that site failed 12,815 of 24,993 requests, and its p99 was 12 s.
The others failed too, but we had just restarted two of their nodes, and a sixth of all requests were failing before the heal.
Hints and the urgent repair both arrive at once, on machines with no room. We did not separate the two.

**A paused node**, for 25 s, with no moves. No request failed in either run. p99 in that site, in ms:

| requests a second, in all | | before | first 2 s | whole pause | 20 s after waking |
| --- | --- | --- | --- | --- | --- |
| 2,000 | reads | 34 | 40 | 147 | 667 |
| | writes | 65 | 83 | 328 | 1,056 |
| 800, four minutes after the cut healed | reads | 37 | 1,493 | 1,955 | |
| | writes | 52 | 1,582 | 3,643 | |

Both miss the limit of three times normal. In the first, hedging worked from the start, and we guess that two busy nodes could not do the work of three.
In the second, one of the two that were left seems to have been over a second behind on writes, probably with hints; a quorum of the other two had hidden that.

**A mistake of ours.** The first paused-node run reported 30 lost writes. We had begun the cut while it was still auditing, so replication could not settle.
The same record, with an audit taken after healing, has no violation.
