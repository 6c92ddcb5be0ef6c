# What idle servers cost the catalog

**Problem.** In the rehearsal ([0127](0127-a-rehearsal-on-144-machines.md)) the catalog's ring kept 19 cores busy for 600 servers, with nothing moving. The aim was a quarter of that.
A server sent 5.5 statements a second, whatever its clients did, and a statement costs a small node's machine about 2 ms. Most of that is waking threads and sending packets, so only fewer statements help.

| a server's statements a second | before | now | the price |
| --- | --- | --- | --- |
| the lease: a heartbeat and a read of the logs | 4 | 0.8 | a catalog that is away for 7.5 s may now cost the lease, where it took 9.5 |
| placements | 1 | 0.2 | adding one takes 7 s |
| its health report | 0.5 | 0.2 | `decant status` shows a dead process after 11 s |
| retired sites, new in this release and at first every 2 s | | 0.2 | a retired site's servers hear up to 10 s later. `GET /v1/sites` reads afresh |

**The lease.** Heartbeats were frequent so that a handshake would be quick without a wake-up. But the wake-up nearly always arrives. So a server renews four times in a lease, and a mover wakes again those that have not answered after 100 ms.
A woken server reads the logs and writes how far it has applied them, and renews only if that is due: two statements for an announcement, where there were three. Nothing that P2 rests on has changed.

| option | against |
| --- | --- |
| **fewer renewals** (chosen) | where no datagram gets through, a handshake takes up to a quarter of a lease |
| leases from the movers, over UDP | servers would need a live mover to serve, and P2 a second proof |
| a longer lease | a paused server holds up every handshake for as long |
| reading tokens less often than each second | a revocation would take longer. It is left: a server in use with a named token sends one more statement a second, which the figures below do not include |

Only the first was built. Its first form (20b3fd7) had three faults, found by reading it again:

- It slept until the next renewal. After a jump of the wall clock the lease ends at once, and a request waits only 2 s for a renewal that was up to 2.5 s away. The server now looks every half second whether one is due, which costs no statement.
- A server whose first read of the placements failed was not ready for another 5 s.
- It erased an entry of the index of open orders that showed no work in two reads. A change of membership can bring those half a second apart, before the order has landed. It is ten minutes again.

**Movers** read the index of open orders whole every 10 s, through all its erased rows, and scanned 50 tables a second, one statement each. The index is now in order of time, and polls read only its end.
The scan wakes 32 tables at once, which share a statement. The index has a new partition, so a move that is open during an upgrade is found by notifications or the scan, which takes 18 minutes for 70,000 tables and two movers.

Heartbeats no longer carry latencies. Their format keeps an empty field in that place, since a mover of the last release that cannot read a heartbeat can end no handshake.

## Measured

One site: 152 real servers on four machines, 2 movers, 8,000 tables, and a catalog of three nodes with 2 cores each. Cores are the three machines' own count, over 30 to 40 s, tunnels included.

| cores of the catalog | e7a84db | a554418 | four such sites |
| --- | --- | --- | --- |
| 600 requests a second, as in the rehearsal | 3.1 | 1.6, 1.5, 1.4 | 12.4, and about 6 |
| no requests | not measured | 0.9 after a batch; 1.2 in the first minute after a restart | 3.6 to 4.8 |
| no requests, and 2 servers | | 0.3 to 0.45 | |

**That is a third of the rehearsal's 19, and half of the old code's on the same machines. It is not a quarter**, unless there are no requests. The old code ran once, and its run without requests was lost to a mistake in our script.
With one site, no other's writes arrive: under traffic they would add 12 replicas' writes for each server's usage rows, which are now written a third as often.

**Our wrong guess** was that the 19 cores were all leases. At four requests a second a server, over thousands of tables, most requests are a server's first for their table, and load its facts.
That is 0.3 to 0.6 of the 1.5 cores, and it fades as caches fill. Of the rest, a third is what three idle nodes and the movers cost anyway. What is left to save is a tenth here and there, each with a price like those above.

**Empty caches.** With many servers that start together under full traffic, those loads could swamp the catalog until leases lapse, which empties the caches again. We let a server have only two rounds of loads in flight, so that the others would share statements (7b784c7).
At 4,000 requests a second on 152 cold JVMs, their own machines saturated first, while the catalog used 2.3 of its 6 cores. The median read took over a second with the change and without. So it showed no gain, and was removed. The danger is not disproved: raise the traffic gradually.

## A round of repair beside 70,000 tables

It was 1.61 times as dear, as the scan doubled an idle cluster's cost. `bench repair` on 4 cores, with two sites and 600 MB, at a554418:

| seconds of storage CPU in a window of 21 s | 100,000 keys changed | none |
| --- | --- | --- |
| no idle tables | 7.6, 6.1, 8.2 | 3.1 |
| 70,000 | 17.3, 4.8, 6.5 | 3.0 |

The medians give 0.85, and the bytes between sites 0.99. The 17.3 was the first window after the tables were made, and we did not look into it.
The slow repair of everything was resting in all these windows. It does visit every table, at its own fixed rate, and now settles a page of tables' facts in shared statements.
