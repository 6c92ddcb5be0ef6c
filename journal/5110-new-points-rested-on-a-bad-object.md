# New points rested on a bad object

**Found by** a review and two outside tests. After one bit of an object had changed, or a lifecycle rule had frozen it, 24 further points showed `done`, and none could be restored.

**Cause.** A point compared only its chain's names and sizes.

**Fix.** It also looks for frozen objects in that listing, and has the nodes read a share of the earlier files (`ReadShare`): about 64 MB, or as much as reads everything in two weeks. A bad object begins a new chain, and fires `DecantBackupDamaged`. So does one that has failed eight times in a row, over a minute, while a new object could be written and read. Without that probe an outage of the store would save every table anew.

Reading everything in each point would cost as much as a full backup. A share for each table would do the same to a cluster of small tables.

**Cost.** Those reads. In a backup of more than 64 MB, a changed byte can still spoil the points of up to two weeks.

**Tests.** The three of `PointsTest.theNextPointRestsOnNoObjectThatIs` fail without it. `anOutageBeginsNoNewChain` holds the other side, and `ReadShareTest` the shares.
