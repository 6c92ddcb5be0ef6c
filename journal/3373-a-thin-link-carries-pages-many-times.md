# A thin link carries pages many times

**Fixed by [3560](3560-a-thin-link-keeps-its-pages.md). Found by** an outside test: at 4 Mbit/s between sites, 100 MB crossed for 30 MB of documents.

At 1 Mbit/s, real processes sent 63 MB in 510 s, and 10 of 16 MB had arrived. They still made progress, and no answer was wrong, but a move stayed at `copied` and a repair did not end. In a model with smaller pages, where small messages overtake them, some row took over ten times as long as the whole backlog needs, at the equivalents of 1,000, 250 and 64 kbit/s. So a stall for good is not ruled out.

**Likely cause.** A probe overtakes the pages, the stream begins anew, and the pages on their way are thrown away as they arrive. The new ones wait behind them. `Links` doubles its slack only when a page that was given up arrives, for each replica by itself.

**Tried.** Applying the late pages of an ended stream. The model failed at the same rates, and at 4 Mbit/s with whole pages it sent 146 MB in place of 83. Not tried: setting the slack to a late page's whole trip. After a ten-minute lag, that would leave a dead sender unreplaced for as long.

**Test.** `FollowingTest.aBacklogCrossesAThinLink`, expected to fail.
