# A stalled disk stalled its site

**How it showed.** Case `stalled-disk`: while one disk of three stood still, half of the site's scans failed, a move of 20 rows did not end, and the node was listed as `up`.

**Cause.** The node went on answering reads from memory, with old rows. So coordinators kept choosing it, and then waited in vain for it to take their read repair. Its bulk calls said that they were at work, for 10 minutes each.
Everything that passes a node over goes by its silence, and this one was not silent.

**Fix.** `DiskWatchdog` syncs a byte to each disk every second. After 10 s without success the node falls silent: it drops what other nodes send, gossip too, refuses statements, and hangs up on bulk calls. The next sync that succeeds ends that.

To end the process would have been simpler. But then a disk that is slow for a moment, on a machine that is overloaded, would cost a start, and all nodes on one storage array would end together. Silence costs nothing once it is over.
The 10 s are counted in ticks of the node's own, so a pause is not taken for a stall. The probe is a file without a name, so the check of the disk never meets it.

**Tests.** The case, in `lab/src/test/cases`: none of its 1,521 requests failed, and the node served again by itself. `DiskWatchdogTest`, and `WireTest.aStalledCallee…`.

**Cost.** One more sync a second on each disk. A site whose disks all stalled refused reads as well as writes, until [0751](0751-the-watchdog-silenced-a-whole-site.md).

**Not covered.** In the first 10 s, and on a disk whose every sync takes between 4 and 10 s, a read that must repair that replica can time out. A disk that syncs but hangs on some reads is not noticed.
