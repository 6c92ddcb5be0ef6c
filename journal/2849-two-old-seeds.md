# Old seeds that nobody traced

A review asked about two (K29). Their numbers were not kept, so 160 new seeds were run in their conditions: a third of the faults were changes of machines, and every run had rounds and collected. None failed.

## A failed check of conditional writes (1840)

**Not found again,** in 30,887 answers beside 2,394 successors. The likeliest cause is the checker of that day: it let an answer from after two lost disks speak against an earlier one, and 98bb30b0 changed that 26 minutes after 1840 was written. The product's half of such a failure was fixed in 2585. That is inferred.

## Collections that kept old markers (2040)

There were 1,052 events of an erasure, and 17 moves said that they had kept markers.

| moves | why |
| --- | --- |
| 9 | They counted none, and went by a later collection that had kept some |
| 4 | The source's log no longer reached back to the baseline, so the fill kept all. The simulator's logs hold a few writes |
| 2 | The marker had been logged after the baseline |
| 2 | No fill or carry had judged the marker late. A failed delete that lands on the target would look so. They were not traced further |

The first three are the design: another site's fill may lack such a marker, and dropping it would bring the document back. The move says `neverErased`.
