# Large archived documents ended nodes

**Found by** two outside tests.

**How it showed.** Gets of archived rows of 3.8 MB, or deletions of documents of 1 MB, ended all three nodes of a site with heaps of 256 MiB.

**Cause.** A replica books 16 KB for a key's head. An archive fetches and expands the whole block for it, on 50 threads, each of which read 4 MiB ahead.

**Fix.** A worker takes four times a block's size from a room of the node before it fetches, and keeps that until its work ends. It reads ahead only if there is room at once. Clients have an eighth of the heap, handovers a 32nd, and other work a 16th, since a hold can stop that halfway. The oldest share never waits, so none wait for each other.

Booking on the loop, as `RowRoom` does, would need each caller to know its blocks beforehand. Scans, carries, feeds and backups do not.

**Cost.** Large reads queue, and get 503 after 3 s. On four shared cores the 200 clients got 418 answers and 53 such refusals in 25 s, with a median of 14.8 s. Of each 448 deletions, the last six rounds had 434 to 448 answered.

**Tests.** `ArchiveWorkersTest`. The simulator fails any run in which a node fetches rows that it has not counted.
