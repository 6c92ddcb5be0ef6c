# A lost shard was rolled back unasked

**Found by** a review (K10).

**How it showed.** All sites lose a shard of a primary. Movers fill it from the retained copy within seconds, and reads return what later writes had replaced. Nobody gets the chance to put the disks back first.

**Cause.** `LostShards` took the latest whole copy, whatever that lacked.

**Fix.** By themselves, movers take only a copy that is current in every site: the one that the site last switched to, or a mirror that it has swept since. They settle the facts first, as another site may have switched. Any other copy needs `decant repair reopen`. That word names the terms of the replicas that lack the shard, so it does not cover a second loss. Meanwhile the old copy does not expire (2620).

**Cost.** Such a shard answers 503 until an operator acts, even if nothing was written since the switch. If two of its replicas reboot between the word and the fill, the word has to be repeated. The catalog has a new partition.

**Tests.** The story `a-lost-primary-is-not-rolled-back-unasked`, which reads the older document without the fix. Six stories expected the refill, and now give the word before it. Their checks are as they were.
