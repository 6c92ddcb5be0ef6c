# A folder beside two voters hid a last copy

**Found by** a review. [2541](2541-salvage-deleted-intact-rows.md) left it.

**How it showed.** Another site's write had reached one replica here, whose files of rows were then damaged. Both neighbours had voted throughout, so the folder was deleted, though that site may be lost. So was a found disk with a fill that its site had given up.

**Cause.** "Both neighbours voted" speaks only for the writes that this site acknowledged.

**Fix.** A folder with holes is deleted only if its log is unbroken beyond what the voters have heard, the row of each of those entries can be read, and no shard of it has a fill that the replica's lacks. One that shows nothing of its logs waits until every other site answers, and is kept if the group has lost a site or two disks.

**Not chosen.** Keeping every such folder once any site is retired would make each flipped bit an operator's job for good.

**What is left.** If the newest files of both its log and its state are unreadable, and the write-ahead log too, while older ones are whole, it passes for an older folder.

**Cost.** One more scan of a damaged folder's log. A wholly unreadable one takes its room throughout a cut.

**Test.** The stories `a-folder-hides-a-write-that-only-it-had` and `an-unreadable-folder-outlasts-a-lost-site` failed before. The part about fills has no test.
