# An unreadable table held up its group's other changes

**Found by** a review (K46). While one table's mirror was silent, a feed gave no change of any table that shared a group with it.

**The cause.** A feed has one position in a group's logs, and that may not pass an entry whose key it cannot read.

**The fix.** The feed reads on, and keeps a second position, the *detour*, with the storages that it has passed over. The first position follows once those can be read, and gives only their entries. A server remembers the shards that have failed, and probes each with one read at a time, so only its first calls wait for a timeout.

**What failed.** The first build kept no list of storages. It gave all acknowledged changes again after the mending.

**The cost.** One more row for each group on a detour, which earlier releases pass over: they repeat those changes. A detour ends at 256 unreadable storages in one group, to bound an ack.

**Test.** `FeedsTest.aTableWhoseMirrorIsSilentHoldsUpNoOtherOfItsGroup` fails without the detour. That one hung group holds all feeds' turns was fixed in 2583, and `FeedsTest` has that too.
