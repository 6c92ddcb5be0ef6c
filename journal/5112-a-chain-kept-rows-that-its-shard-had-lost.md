# A chain kept rows that its shard had lost

**Found by** an outside test, in two ways: after a lost shard was reopened, and after the retirement of a host with writes that it had not passed on. Later points showed `done`, passed a check, and had none of 200 acknowledged patches.

**Cause.** A table is the merge of its chain's files, which is right only while its rows never go back. A replica asked whether the chain had all that its fills had brought, and never whether it still had all that the chain had. The lost rows' greater roots then hid what rounds wrote later.

**Fix.** A replica whose mark does not cover the chain's saves the shard in full, which replaces its files. A shard that was saved from several snapshots keeps the furthest of their marks too, and begins again if a later snapshot is behind that. Putting reopenings into the chain's era would have missed the retirement.

**Cost.** A shard is also saved in full if another replica takes over while it is behind the last. Chains that 0.7.0 has spoiled mend with their next point, but their earlier points stay wrong.

**Test.** `PointsTest.aChainKeepsNoRowsThatItsShardHasLost` fails without it.
