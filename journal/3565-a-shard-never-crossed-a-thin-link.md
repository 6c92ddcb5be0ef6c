# A shard never crossed a thin link

**Found by** a review of [3560](3560-a-thin-link-keeps-its-pages.md), and shown by the simulator. At 1 Mbit/s a lost shard of 6 MB was not copied in ten minutes. A new site's copies, and fills between sites, take the same way.

**Cause.** Sixteen parts of a piece went out at once, each with 15 s to arrive. The last always timed out, and the piece began again.

**Fix.** A sender halves that number for a node whenever a part takes half of its timeout beyond the lag, and adds one for each quick part.

**Cost.** The first try still fails. So do all if a piece's share of the link cannot carry one part in 15 s, which is 130 kbit/s.

**Test.** `ThinLinkTest.andAtOne` failed before. `andAtATenthOfThat` is expected to fail. None ran on real processes.
