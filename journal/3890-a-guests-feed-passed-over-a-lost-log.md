# A guest's feed passed over a lost log

**Found by** an outside test of [3325](3325-a-feed-passed-over-a-lost-log.md). A table that was stored in one of two sites moved off its ring, which then lost its disks. That site's feed got 410. The other's said `caughtUp`, and never reported the documents.

**Cause.** A guest's mover recorded only a departure. While a group exists, a feed looks at those only if the group has less than `LeftLogs` says.

**Test.** `GuestFeedsTest.theyLearnOfALostLog`, expected to fail.
