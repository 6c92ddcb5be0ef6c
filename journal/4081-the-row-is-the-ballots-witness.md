# The row is its ballots' witness

**The problem.** Two disks of a ballot group go back to a snapshot, their machines reboot, and no witness has heard of anything later. That looks like a loss of power (2585). A patch that was repeated with its reservation was then applied again. `AssumptionsTest` showed it.

| option | what it costs | why not |
| --- | --- | --- |
| After any join in doubt, finish the open values, close the epochs, and give earlier reservations 410 | Every retry that spans a loss of power | The API keeps a reservation for ten minutes, and the fault tests hold it to that through a site's reboot. It breaks a promise in a common fault to keep one in a very rare fault |
| The same, with 503 until the ten minutes are over | Those retries wait for ten minutes | The storms give a request seven. A client cannot give up, as its write may have landed |
| A witness syncs the ballots' position before each round writes its row | A round trip and a sync in every round | The witness's disk can go back with the others |
| The key's row shows that the ballots have forgotten a write | Two numbers in the ballot's value, and a claim of 8 bytes in the row | Built |

The first was the plan. It was dropped on reading what the checkers allow, and none but the last was built. All costs are argued. The last adds no call and no sync to a request, and nothing to a move.

**The rule.** The ballot keeps the greatest timestamp that this site's rounds have left in the row. If the row has a greater one, some write is forgotten. A request without a ruling then gets 410 if it was reserved before that timestamp. A mere loss of power forgets nothing, so it refuses nothing. No join is involved, so the rule also covers a resumed machine.

**Why no clock decides.** Every record is forgotten once its epoch is closed, so unknown stamps are normal. If such a stamp came from a fast clock, it would be above every new reservation, and the key would take no reserved patch for as long. So the row claims its stamp, and reservations go above claims. And a request is stamped no lower than its reservation. A turn's tag now begins with its site's number, or another site's conditional put would look like a forgotten one.

**What cannot be closed.** A plain write, or another site's conditional one, replaces the row and its stamps. Take two runs. In one, a patch is reserved, a put is stored, and the power is lost. In the other, the patch is also applied before the put, and the ballots' disks go back to before it. All disks are then the same. The first run must take the patch, so the second takes it again. `AssumptionsTest` asserts that.

**What is left.** A snapshot can catch a value in the moment before a rival outbids it. Put back, that value is inherited, and is a second winner if its stamp is the greater. To tell, a value would have to list every stamp that the table may have had under it. That was not built.

**Test.** The story `a-patch-is-not-repeated-on-old-ballots-that-nobody-notices`.
