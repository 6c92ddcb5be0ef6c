# Only a reading proves an archive, and a bad object is filled again

## The problem

On disks, damage takes a shard's mark away. In an archive the mark stays while the bucket is away or an object is gone, and every guard went by the marks. An outside test lost whole tables by that: [5301](5301-a-purge-took-the-last-whole-copy.md).

## Who asks what

| choice | the other way | why |
| --- | --- | --- |
| The shard stays filled, and movers ask its replicas at one of three depths | A bad object makes the shard unfilled, and it is copied like a lost one | One object of 16 MB would take the whole shard down, and for good where no other copy exists |
| Every site is read before `purged` is written | Each site reads before its own purge | A seal travels by the logs, so one site's purge ends the old copy in all |
| A reading may rest for as long as it has taken | A fixed time, or one reading for each order | A small shard is read anew each time. A large one survives a failed fetch, and the expiry and the purge share it |
| A listing only raises a doubt, which a read decides | An unlisted object is lost | A listing may be older than a put |
| The wall clock says which 336th of each shard the patrol reads | The backstop, paced by the archived bytes | That stops at a bad object, and has a second replica read each page. This needs no cursor |

## The mending

The replica has only each block's first and last key, and its checksum. It must be sure that a donor has every row of a block, and must not take an unlogged row that another site may lack.

| option | what is wrong with it |
| --- | --- |
| Copy the object of that name from another site | Sites fill at different moments, so their objects differ once the table has had writes |
| Write the donor's rows as ordinary writes, and drop the blocks | It is the simplest. But a lost terabyte would land on nodes that are sized for a fiftieth of it, in every site, and in every feed |
| Rebuild each block, and trust it if its checksum is the old one | One later write spoils a block of 32 KB, which then needs the option above |
| **Chosen:** a fill of the object's keys, judged by lineages | Sites' lineages do not cover each other. So another site counts only once every site has confirmed `copied` |

These were argued, and only the last was built. With no later write it gives the very same object, which mends the neighbours too. In `BadObjectsTest` four later writes leave four rows on the disk.

The first plan refused every donor across a collection. But a collecting fill never puts an old marker into a block, so leaving those out again is enough. A *later* collection was at first no donor, as it lacks the archive's markers. A test then showed that its cancel keeps the last copy where no call reaches it. It now counts from its `mirroring` on, when the whole table does without those markers, unless the disk has an old document that one of them may have hidden.

## What it costs

- All three replicas of each site read an archive before its expiry and before its purge: once each if it is large, and up to twice for each site's mover if it is small. They also list it daily, and read it every two weeks.
- A purge beside an archive waits for format level 7, for every site's bucket, and for a hold.
- A mending is not paced, since clients may wait for it. From another site it takes the object's rows across the link once for each replica that does not find it back.

## The simulator

Of the runs with an archive and faults, 60% now destroy objects, also just as a step is written. Checkers still see the rows, so a mending that drops one fails. An object that was gone before `dropped` must not be needed at `purged`. The operator puts back only those that are still needed 30 s into the recovery. The first 60 seeds passed, and mended 152 objects.

## What stays

- An object that is lost everywhere after its last reading is gone.
- A folder in `aside/` is not mended, nor is a sealed shard. Each does without a lost object if the lineage of the copy that stays accounts for its fill, and else waits until that is put back.
