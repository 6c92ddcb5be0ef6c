# A killed node said that it was ready while it lacked shards

**Found by** a review.

**How it showed.** A node came back while its neighbours refused connections, or a copy failed. After three tries, 200 ms apart, it was ready. If the next node was then killed, the shards that it had missed had no quorum.

**Cause.** Catching up had two rules: three tries after a kill, and no limit after a join.

**Fix.** One loop, which ends only once a voter's shards are copied. A replica is never ready while it knows of a shard that it missed, nor in its first 10 s unless a voter has answered.

**Why not for ever.** With both neighbours silent it cannot tell a cut from a site that is being started one node at a time, each once the last is ready. No shard of the group has a quorum with it then, and it is unready again as soon as it learns of one that it lacks.

**Cost.** The first node of a stopped site is ready after 10 s, and not 5.

**Test.** `JoiningTest.aKilledReplicaIsNotReadyWhileItsNeighboursRefuseForAWhile`.
