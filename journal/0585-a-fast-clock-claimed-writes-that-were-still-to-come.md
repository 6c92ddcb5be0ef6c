# A fast clock claimed writes that were still to come

**How it showed.** Read in the code, and then shown in the simulator: with the movers' clocks 10 minutes ahead, "sites agree up to" and `replicatedUpTo` were later than a write that a cut had stranded.

**Cause.** The time was the mover's own, when it began to read a log.

**Fix.** A server's heartbeat now carries its time, and a mover reads the heartbeats before the logs. It speaks for a time that its own clock has passed, and half of all those clocks (`SiteClock`).
The slowest clock of all was tried first. One server that is an hour behind then holds the agreement back by an hour, and the story `a-slow-clock` rightly failed.

**Test.** `AgreementTest.moversWhoseClocksAreAheadClaimNoWriteThatIsStillToCome`, on rings with and without change logs, and `deadServersNeitherStopTheAgreementNorLetAMoversClockPass`.

**Cost.** One read of the server registry in each round. The time is older by a heartbeat's age, up to a quarter of a lease.
The heartbeat's bytes change, in a field that older movers already pass over.

**What stays.** No process knows the true time. If most of a site's clocks are ahead together, or it has no server, its part is ahead by as much. [0731](0731-a-whole-sites-clocks-claimed-writes-that-were-still-to-come.md) narrows that.
