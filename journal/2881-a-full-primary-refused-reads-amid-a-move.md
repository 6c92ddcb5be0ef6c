# A full primary refused reads amid a move

**Found by** an outside test ([2713](2713-two-reads-that-still-fail.md)). A table was moving off two full disks. Each key whose put had failed then gave 503 for gets and scans.

**Cause.** The failed put had reached the mirror. A read must give what it returns to every live storage, and the primary refused.

**Fix.** If the primary refuses that for want of room, the read returns the primary's own row. Until a site switches, all that it has acknowledged or read is there, so the failed write has simply not taken effect yet.

**A wrong guess.** I thought that a server's lease shows that its site has not switched. With one site the switch comes before the handshake. So the read asks the catalog, and goes on only if that knows of no promotion. It does not go by the switch itself, which a site can lose with its disks.

**Cost.** A read of the catalog for each such get. A refusal has a new reason, which 0.6.0 neither sends nor acts on. Between a promotion and its switch, which a cut prolongs, these keys still give 503. So they do if it is the mirror that is full, until the move is cancelled.

**Test.** The story `a-full-primary-is-read-amid-a-move`, and the case `by-hand/full-disks-refuse-reads-amid-a-move`.
