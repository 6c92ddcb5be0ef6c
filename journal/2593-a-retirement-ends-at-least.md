# A retirement ends `atLeast` of collected deletions

**Open,** and found by an outside test, after 2586. Once a site is retired, such a read gets `503 not-yet` for good, even in a table made since. The API promises 404. `AssumptionsTest` shows it, and is expected to fail.

**The cause.** A loss counts for all tables and all versions. No fix was built, for lack of time.

| option | what it lacks |
| --- | --- |
| Trust versions above the time of the loss | A lost write can be ahead of any clock, after a restore or with wrong clocks |
| Trust a table that the retired site never confirmed | Confirmations are pruned with their orders |
| Look only at the table's own groups | A table does not know its earlier groups |

What should work is that a creation records the losses that it knows, and later orders repeat that, as they do the floors. A group's losses then need a count. That changes a stored format.
