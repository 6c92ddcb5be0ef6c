# An old ring took a retired site's rows

**How it showed.** The author of [0910](0910-a-replaced-ring-took-a-retired-sites-rows.md) left it open. Case `old-ring-hears-a-retired-site` now shows it: the only remaining machine of the cold ring is put back, with its `run.dir`, to before a retirement.
It caught up from the retired site, and clients were given a write that this site had taken afterwards.

**Cause.** A node asked for the catalog's word only if it had neither a schema nor a note. But an old schema and an old note know as little as none.

**Fix.** Every node that cannot prove its disk is *blank*, unless its ring has the catalog. As before, one neighbour that is not blank frees it, so only a site whose nodes all reboot or lose their disks waits.
No other site's word can replace the catalog's, since all the other sites may be retired and not know it.

That must not tie a reboot to a mover, so servers give the word too: every 15 s, and every 2 s while they cannot. A site without a server has nobody to answer.

An upgrade from 555dafc begins with the nodes, which then cannot prove their disks, and no old server or mover gives the word. So a disk that this release has not yet caught up on is spared, if `run.dir` has no note either.

**Tests.** That case, which failed before and says ok with no mover running. `FenceGapsTest.aNodeWhoseDiskAndNoteMayBothBeOld…` has the rule.
By hand, with three nodes in each of two rings and no mover: a site whose six nodes had lost their proof came back by itself, its cold ring 13 to 15 s after the catalog's.

**Cost.** After such a reboot, a ring without the catalog catches up only after the catalog's ring has, and up to 15 s later if that never stopped. It also waits for a retirement that is under way, and between the nodes' upgrade and the movers' for a new mover. `go-on` spares it all of those.
Each server makes one bulk call every 15 s on each such ring. A new empty file, `upgraded`.

**What stays.** The catalog's own ring, for which 0905 shows that no fix is possible. And a ring whose disks and `run.dir` all go back to before its upgrade from 555dafc:
its nodes get what they get in the upgrade itself, where they must not wait. Only to end rolling upgrades would close that. `FenceGapsTest.soDoesOneThatIsPutBackToBeforeItsUpgradeWithItsRunDir` is expected to fail.
