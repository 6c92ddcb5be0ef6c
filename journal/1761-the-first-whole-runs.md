# The first whole runs of 0.3.0

## All tests

| commit | beside it | time | result |
| --- | --- | --- | --- |
| 4c307c6f | long scenarios, on a third of the cores | 20 min 35 s | all 113 jobs passed |
| c490c910 | those, and for ten minutes a campaign of seeds | about 23 min | 110 passed, and three failed |

None of the three had a wrong answer.

| job | cause | change |
| --- | --- | --- |
| `upgrade-from-stock-rings` | A site in a cut looked like one without movers, and the command then said nothing of the copy | It now says both |
| `paused-node` | Its end looked at every single replica, 7 s after a dead node's return. A purge does not wait for such a node, and movers look for it every 10 s. On Cassandra the check asked a quorum | The test was wrong. It asks a quorum at once, and every replica within 60 s |
| `power-loss-control` | Its nodes, which do not sync, lost a whole shard. Reads were rightly refused, so it could show no lost write, and said UNSURE | It begins anew in that case, up to three times, and needs the same evidence |

Someone who wrote none of these changes read them. The first form of the second counted a site's nodes and not a group's replicas, which would have excused an only replica. That is mended.

A wrong guess: that seeds in the idle class cost the other run nothing. It takes their cores for busy, and so admitted half as many jobs.

## Seeds

| commit | seeds | failed |
| --- | --- | --- |
| 4086a0b1 | 200001 to 202000 | 3 |
| c490c910 | 2,039 from 300001 on, when the campaign was stopped | 0 |

| seed | what happened | now |
| --- | --- | --- |
| 200299 | A put got 503. One replica had missed the end of a fill, and waited out a grace of 4 s though clients asked for the shard, and a call to another failed | A shard that a client asks for is copied at once. `FollowingTest` fails without that |
| 200227 | Three sites were each told to retire the next, and waited for each other. 8daf97dd has the same rule | Open, as a known issue. Ending it unasked would retire a site without an operator's word |
| 201483 | A repair was not done after four minutes. The catalog's replicas compared in full without end, probably because that seed's logs are tiny | **Open,** and it still fails on c490c910. The cause was not found |
