# Attacking the reviewers' own fixes

A reviewer who wrote none of it went over 0829 to 0832, 0892 to 0894 and 0910, and the tests that the other reviewers changed.

## What broke

[0893's gap was wider than it said](0972-a-time-that-stood-still-seemed-to-keep-up.md). Two bugs that only the journal knew are fixed ([0970](0970-a-first-tokens-revocation-was-not-sent-again.md), [0971](0971-a-failed-look-was-the-last.md)), and three more have a test and a line among the known issues.

## What held

- **0910**, once on real processes, with three sites of one node and TLS. The cluster was founded, two sites' machines of a ring were replaced at once, and both caught up. Once the third was retired and they were replaced again, they stayed shut until their movers ran, and gave none of its rows.
  Three nodes a site were only read: the one that is vouched for is no longer blank, which frees its neighbours. A founding node, and one with a schema, is never blank, so a new ring and an upgrade wait for no mover.
- **0831 and 0832**, in four stories of one seed each: the later move is cancelled and the first rolled back; a third site is cut off and retired; the table is deleted and made again under the later move; the source dies on rings without logs.
- **0830** fits the API: the table is there, it is not yet usable, and a 5xx may be sent again. But a creation *begins* at MIRRORING, so the 503 lasts from the order until the promotion, and for as long as a site holds that up. A deletion brings the 404 back at once.
- **0892 and 0894**, by reading only. Where they err, the agreement is older, or an empty table is retained.

**0829** is true and useful: the old text sent an operator to the healthy ring. Leaving out the brackets adds little to that, and it is what lets `move-after-a-lost-site-drops-its-writes` go on. So that case's ok says nothing about writes to the new copy alone, as 0829 admits.

## The changed tests

| test | verdict |
| --- | --- |
| `ScenarioRun.sampleApart` | Stricter. Checks that want a failure count the usual tables again, and those that forbid one count all |
| `aForgottenPromotionIsRead…` | The old one was wrong: it wanted every server to know at the moment that one shows `promoted`, which nothing promises. The first reads may now fail, but are still checked for staleness, and it runs three seeds. Accepted |
| the simulator's `Client` | As strict. Without faults that 503 goes through the check of a 404, so a table that was served may give neither |
| `FenceInquiryTest` | As strict. The expected failure is narrowed to what is still open |
| `FenceGapsTest`, `FenceKeeperTest` | As strict. Neither the old test of a founding nor the new one reaches `NodeMain` |
| the two tests of 0864 | Rightly gone with its code. The long pause is covered by the short one, and the other is expected to fail |
| `SimulatedReplica` | As strict in what it asserts. Its witnesses now keep calls as the real ones do, but in a model, and `DiskGenerationsTest` has the real code |
| the marker's size, and `CommitLogProgressTest` | Only set-up, and one more assertion |

This review moved the set-up of `WireTest.onlyAFewStrangersHandshakes…` into a shared method that counts each socket once. Its two assertions are unchanged.
