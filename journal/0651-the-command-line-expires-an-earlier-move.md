# The command line expires an earlier move

**How it showed.** `cli-cannot-expire-earlier-move`: `move expire TABLE MOVE` refused a move that a later one had followed, so its old copy stayed on a full disk.

**Cause.** The command asked for the state `promoted`, and such a move shows `superseded`. The API took it.

**Fix.** The command leaves that to the server while the old copy has not expired, and `--wait` ends when the table no longer lists the copy. The runbook says how to find such moves.

**Test.** `CommandLineIT.theOldCopyOfAnEarlierMoveIsExpired`.

**Cost.** None.
