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

**An outbid value.** A snapshot can catch a value on one replica, in the moment before a rival outbids it. Put back, that value was inherited. The simulator showed that it then replaced the winner's row, and that its request was told that it had won too. The greatest stamp cannot tell, as the winner's may be the lesser.

So a value that is under way also lists its *open* stamps, which are those made since the last value that was done, and the greatest before them. If the row has a stamp above that one which is not in the list, the ballots have gone back. The open writes are then either part of the row or outbid, so the round drops their row and their rulings, and the rule above answers their requests. A loss of power drops nothing: a row is written only after a quorum has synced its value, so its stamp is in every later list. It costs about 17 bytes in a value that is under way, and 8 for each further write of it (argued).

A plain write hides the winner here too. The outbid row then stays below that write, but its request is told that it won. Had it truly won before that write, the table and two of the three disks could be the same, and the third may be silent. `AssumptionsTest` asserts that.

**What is left.** While a row's stamp is ahead of the clocks, as after most clocks of the site were fast, both rivals get its next microsecond. The winner's row then passes for the open one. Random low bits would only make that rarer, and would push a busy key further ahead. A digest of each open row would tell them apart, but other sites' patches change the row. Neither was built, and `AssumptionsTest` has a test that is expected to fail.

**Tests.** The stories `a-patch-is-not-repeated-on-old-ballots-that-nobody-notices`, `old-ballots-bring-back-no-outbid-write` and its twin `…-with-a-later-stamp`.
