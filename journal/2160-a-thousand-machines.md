# A thousand machines

## The question

Do the costs of a request, a handshake and a move stay flat from the cell to four sites of 250 machines, with 600 servers and real delays?
One machine cannot hold 1,500 JVMs under load. Its loopback also makes packets nearly free, and its nodes share one disk, which is what [limits moves there](1801-what-still-keeps-moves-noticed.md).

The large run is made once. `cell.shape` goes first, on 44 machines of the same kinds. It rehearses every script, and gives the figures to compare with.

A second question is the rig's: with a disk for each node, do moves stay unnoticed, and what then limits their speed? Two of its sites, on 28 machines, are enough to find the limit.

**1,000 machines were refused:** no more than 500 were on offer. `five-hundred.shape` halves the machines, and keeps all 70,000 tables and the 5,000 moves of 40 GB.
Those two sites are borrowed once more at the end: do the new default budget, and compaction at the usual priority, stay within the rig's limits?
