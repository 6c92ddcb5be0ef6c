# One table's expiry held up all others in its groups

**Found by** an outside test. 600,000 documents of one table expired at one time. Eight locks of another table, with a `ttl` of 5 s, were served for 217 s after their deadlines.

**Cause.** A mover began no new sweep of a group until every shard that was due at the last one's start had been emptied.

**Fix.** A sweep is of one table in one group, and the group is asked for its due shards at every step. Two more queues were first come, first served, and would have brought the wait back. So a table has at most 4 of a group's 32 pages under way, and asks anew for each page. And at most 256 of its rounds wait for a room, however many groups it has.

**Cost.** One `due-shards` call for each step also in a busy group, and a read of the table's facts for each page of 1,024 keys instead of each shard. A table has 4 shards of a group under way, and not 16. The rate of expiries is no higher, so the bulk itself still takes minutes.

**Test.** `DocumentExpiryTest.aTableWithMuchToExpireHoldsUpNoOther`, which fails without the fix.
