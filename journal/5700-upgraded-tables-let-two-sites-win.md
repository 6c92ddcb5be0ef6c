# Upgraded tables let two sites win one condition

**Found by** a review, and shown by an outside test. A table was made on 0.6.0, and the cluster upgraded. With no fault, two sites both acknowledged a conditional put from one version, and one write was dropped.

**Cause.** Such a table kept the home `any`, which nobody had asked for, until an operator gave it one.

**Fix.** From level 7, a mover of the table's default home claims it (`FirstHomes`), unless an operator has said that it keeps `any` (`KeptAny`, journal 5701). The rest is the change of home that `set-home` already used. Movers find the tables by a scan after the rise, and among all facts that they read, which catches a creation that lands late. Each makes up to 256 claims in 2 s, and none while 1,024 are open, since every mover reads all open claims in each step.

**Cost.** Other sites' conditional writes to those tables get 409, so it is an upgrade step. In a cluster that began before homes, a mover reads its tables' facts once at each start and each change of the movers, and the catalog keeps one empty row for each table. If 1,024 claims wait for a dead ring, the other tables wait too. The time for 70,000 tables was not measured.

**Tests.** The story `an-old-table-gets-a-home` fails without the fix. `rolling-restart-from-0-6-0` checks the homes on real processes.
