# Full nodes were busy and unseen

**Found by** an outside test: a full node that lagged fetched rows at 2.6 MB/s and refused them, and `decant status` showed no trouble.

**Cause.** A stream that failed for want of room began anew every second, as after any failure. And the status left out what the nodes report of being full.

**Fix.** Such a stream rests for up to ten seconds, and looks for room every second. It must still try, since a purge may have taken those rows, and its seal makes room. A ring's status has `full`, which the command shows as trouble.

**Cost.** A full replica may hear of a seal nine seconds later. It still fetches the rows at each try.

**Tests.** `FullFollowerTest`, which counted 402 pulls a minute before, beside 120 when idle. `ExitCodesTest.theStatusNamesFullNodes…` failed too.
