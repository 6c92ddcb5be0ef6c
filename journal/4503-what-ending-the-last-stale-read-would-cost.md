# What ending the last stale read of a resumed machine would cost

**The problem.** A machine that is resumed with its memory gives stale reads if its clock does not show the snapshot ([4101](4101-a-replica-that-may-have-been-resumed-is-asked-last.md)). [4301](4301-two-rare-answers-end-and-two-stay.md) proves that without faults either every read hears all three replicas, or every write waits for all three. **It stays a known issue:** it can be ended, so it is no assumption, and we did not pay the price.

| what could show the resume | why it does not end it |
| --- | --- |
| The boot id | It is in the memory, and comes back with it |
| The kernel's reseeding of its random numbers | The machine cannot tell new random numbers from the old ones |
| The VM generation id | Only some hypervisors have one. The kernel learns of it by an interrupt, which races the first answer. It could not be tested |
| Its connections, whose sequence numbers have gone back | Only those break that carried something after the snapshot. The reader may be another server |
| The other replica's word on the last counter that it has heard from this one, and when | It needs no call and no clocks that agree. But the snapshot, the write and the resume can all fall between two words, so it only shortens today's second. Each shorter bound makes more pauses look like resumes |
| Writes wait for the third replica | A write cannot wait for a dead one. One that has missed a write does not know that, and so still makes a stale pair while the writer's other replica answers |
| **Reads await all three, unless the third is silent** | It leaves only what 4101 proves impossible. Measured below |

All but the last are argued.

**The prototype** is the commit "Try reads that ask and await all three replicas, to measure their cost", which the next one removes. It asks the third for the head, in gets, scans and a write's look at the version. It does not merge that answer, and votes, barriers and carries still take two, so the real thing would cost more.

`lab bench requests --sites 1 --servers 1 --movers 1 --rate 1500 --megabytes 20`, on three cores that other work shared, in alternating runs:

| | two replicas | all three |
| --- | --- | --- |
| capacity, requests a second | 1,993; 2,208; 3,737 | 1,362; 3,427; 3,104 |
| CPU of server and nodes, µs a request | 634; 657; 877 | 664; 878; 994 |
| reads' p50 in the mix, ms | 5.1; 4.8; 1.7 | 7.1; 2.4; 2.6 |
| reads' p99 in the mix, ms | 37; 29; 7.7 | 41; 16; 9.7 |
| gets alone, p50, ms | 1.2; 1.2; 0.9 | 1.9; 1.5; 4.2 |

The other work came and went, so only runs of like crowding compare: the first of each column, and the third on the left with the last two on the right. By those, capacity falls by 8 to 32%, the median read takes 1.4 to 1.5 times as long, and its p99 1.1 to 2.1 times. That is without a slow node. With one, every read of its groups is as slow as it is, which undoes [4260](4260-which-replicas-a-read-asks.md), on which the limits for p99 during moves and after a pause rest. That was not measured.

The fault needs an operator who resumes a storage machine's memory within about a second of the snapshot, or whose clock was ahead by just the snapshot's age.
