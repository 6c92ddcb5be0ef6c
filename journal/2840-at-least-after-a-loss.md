# After any loss, `atLeast` of a collected deletion got 503 for good

**Found by** an outside test (2593), and caused by 2586. One retirement, or two lost disks anywhere, made every absent key of every table suspect.

**The fix** gives two proofs that a write was not lost. Neither uses a clock.

- **It is younger than every loss.** A server that knows of losses puts a digest of them, and of the timestamp, into 23 bits of each new tag. A group's losses are now counted, so that a second one changes the digest.
- **It had reached every site before the loss.** When a storage of a table that has collected is promoted, a mover records its floor, and the losses until then. That stands until one of the storage's own groups has a loss, and the next move inherits it.

| not chosen | why |
| --- | --- |
| Trust versions above the time of the loss | The story `a-lost-write-is-ahead-of-its-sites-retirement` has a lost one above it |
| A creation records the losses (2593) | It does nothing for the tables that exist, and 0.6.0 cannot read such an order |
| Mark the timestamp, which needs no new reservation | It has about 10 bits to spare |

**The cost.** A lost write's random tag passes for marked once in 8 million. After a loss, two writes of one key in one microsecond differ by 40 random bits, and not 64. Such a reservation has a new format, with a signature of 96 bits, so servers mark nothing while one of an earlier release runs in their site. Each server polls two partitions every second, which asks nobody until they change.

**Open.** A deletion that is older than a loss, and is collected only after it, still gets 503. After a retirement nothing tells it from a lost write, as collecting leaves no trace. After lost disks that holds only for tables that had used that group, but a table does not know its earlier groups. A rollback inherits no record. `AssumptionsTest` shows the first.

**Tests.** On 0.6.0 these stories answered `not yet`: `a-deletion-is-collected-after-a-retirement`, `…-before-a-retirement` and `a-read-asks-for-a-write-between-two-losses`. `DocumentWritesTest` has reserved and conditional deletions, and the older server.
