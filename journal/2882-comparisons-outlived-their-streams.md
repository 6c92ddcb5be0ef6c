# Comparisons outlived their streams

**Found by** the simulator: in seed 510000969 of 7a7b6a39 a repair was not done after four minutes (K32).

**How it was traced.** I played that seed with a line for each batch that asks for a comparison. Two replicas had taken over 1,800 batches of one stream each, and had not yet adopted the first. Meanwhile one of them finished comparisons with a sender that it no longer followed.

**Cause.** Comparisons with one site take turns. One whose stream had ended kept its turn, and ran to its end. What it reached was the vector that its sender had last told, which was too old for the living stream, so that compared everything again. Streams end often just then, as neighbours step in for one that adopts nothing.
[My earlier guess](2638-what-stays-open-in-moves.md), that a comparison outlasts the log, was only the condition for it. Seed 30007000 was not played.

Two more ways of losing progress were found by reading:

- A comparison began its shard again with each new run or sender.
- Each try of a barrier took new marks, and waited at most 640 s. So no repair ended while a busy group was further behind than that.

**Fix.** A comparison stops with its stream. Any sender goes on from its key, with what both senders' vectors cover, if that reaches back to what the new one has trimmed. A repair's barrier also passes once the marks of one of its earlier tries are covered.

**Rejected.** Keeping only the first marks: they may be lost with two disks. Lowering them to the latest: each replica logs a write under its own number, so two quorums' vectors may have no entry of it in common.

**Cost.** One more call after a barrier that has failed. A shard is still begun again if its stream breaks after the whole log has turned over during its comparison.

**Tests.** `FollowingTest.streamsThatHaveEndedLeaveNoComparisonsForTheNextToWaitFor` and `aComparisonGoesOnWithAnotherSender`, and `RequestedRepairTest.itEndsThoughABacklogNeverDoes`. All fail without the fix.
