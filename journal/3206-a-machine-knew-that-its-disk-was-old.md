# A machine knew that its disk was old (K16, K19)

**Found by** a review of the argument in [2808](2808-evidence-of-old-disks-was-ignored.md), that old disks which nobody has heard more of look like a loss of power. That holds only after a reboot.

**How it showed.** A site's volumes were put back under running machines, and the one replica with a write was silent. A read gave 404.

**Cause.** Each machine's note counted more syncs than its disk had. The note was just dropped, as after a reboot.

**Fix.** Such a note is marked as refuted, and the replica's join counts its disk as one that has lost rows.

**Cost.** Two such disks in a site wait for every replica elsewhere, and record a loss. So do two whose nodes have run in other containers meanwhile, as a sum does not say which side is ahead. A kill between the start of the join and its first sync loses the mark.

**Tests.** The story `a-machines-memory-shows-that-its-disk-is-old` failed before, and `DamagedFilesTest` checks real disks. The two tests of `AssumptionsTest` now cut the power too, so that they still show what is left. So does `a-join-asks-an-emptied-replica-and-a-lagging-one`, which else passes without its rule.

## What is left has no fix

A write leaves traces in four places: its replicas' disks, their machines' memory, other nodes, and its server. Old disks remove the first, and a reboot the second. Let the nodes that have heard more be silent, and the server have ended. All who answer then have the same state as after a loss of power before the write, beside dead nodes.

| option | why not |
| --- | --- |
| After any loss of power, wait for every replica elsewhere | Of 4,500 nodes some are always dead, so no site would return by itself |
| Tell more nodes before each acknowledgement | A site that is cut off must write, and all of its nodes can be put back together |
| Compare the disk's last time with the clock | A long loss of power looks the same |
| A counter in hardware | Few machines have one, and it cannot count each write |

A machine that is resumed with its memory takes back the first two at once. [1043](1043-a-resumed-machine-that-no-witness-finds-out.md) proves that no protocol prevents its stale read, and that rests on nothing of the earlier store. A lease on its vote would not help, as its clock is resumed too. Only a hypervisor's signal could, which no test here can give.
