# Attacking the disks and the fence

A reviewer who wrote none of it went through 0540 to 0548 and 0560 to 0567.

**What broke.** Rows [arrived after the fence](0750-rows-arrived-after-the-fence.md), and the watchdog [silenced a whole site](0751-the-watchdog-silenced-a-whole-site.md). Both are fixed.
An old disk that seems intact [hears a retired site](0752-an-old-disk-that-seems-intact-hears-a-retired-site.md), which is open.

**What held, on real clusters,** each run once.

- The watchdog silenced no node that was paused for 15 s, or 45 times for 0.3 s.
- A site whose three disks stood for 45 s took writes within a second of the thaw, and had all 358 that it had acknowledged.
- One disk that stood for 7 s at a time, or for 8.5 s, failed no scan. In the second run the watchdog was seen to leave it alone. Nor did a scan fail in the first 20 s of a stall.
  So what 0544 does not cover did not show as a failed request. How long those scans took was not measured.

**What held, by reading.** Decant's own writes of files loop over a short write, but for the blank file of generations. A blocked write over TLS is cut like a plain one. Merges on a tight disk come to an end.
No load waits for memory while another node's load waits for it. No timeout of a read or write in `cassandra.yaml` exceeds the quorum's deadline. Nodes that remove sites in different orders reach one schema.

**Changed tests.**

| test | verdict |
| --- | --- |
| the copy of `many-shards-end-nodes`, which ended after 16 of 64 moves | Weaker: it would miss a heap that fills later. It now waits for all, or 10 minutes, as the case did. That said ok, in about 6 minutes |
| `CompactorTest`, with a fixed `Room.AMPLE` | As strict. It would otherwise depend on the machine's disk |
| `FormatsTest`, `ManualLoop.freezeFor` | Additions only |
| the other copies of cases | They differ only in comments |

**Chance.** The new unit tests of both areas rest on no race. In a scripted case, a wait that runs out is UNSURE unless it is the promise, and those allow 150 s or more.
`stalled-disk` allows no failed request in 70 s, so a machine that starves a sound node for a request's whole time would fail it. That limit is the promise, and stays. It passed at a load of about 200 on 32 cores.

**Not tried.** A disk that syncs but hangs on reads, four sites, and XFS beyond the cases.
