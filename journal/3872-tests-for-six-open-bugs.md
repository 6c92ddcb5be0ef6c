# Tests for six open bugs

Reviews had found these by reading. Each now has a test that is expected to fail. None was fixed.

| bug | test | it does not show if |
| --- | --- | --- |
| A write stalls until its cancelled mirror has been heard ([3592](3592-a-late-row-had-no-voucher.md)) | `NeedlessDoubtsTest` | the write lands before the cancel |
| An earlier release has heard a rollback over two moves ([3591](3591-a-rollback-put-a-fill-in-doubt.md)) | `NeedlessDoubtsTest` | this release hears it |
| An earlier release's record names no table ([3530](3530-a-lost-log-expired-other-tables-feeds.md)) | `FeedsAndReplicasTest` | this release writes it |
| A feed's gap lies beyond the mover's page ([3622](3622-an-erasure-waited-for-an-expired-feed.md)) | `ErasureBesideFeedTest` | a page has 1 MB in place of 1 KB |
| A deletion crosses the step to `mirroring` ([3662](3662-a-status-took-back-what-was-final.md)) | `SteadyStatusTest` | |
| Read errors pass ([3502](3502-passing-read-errors-set-a-group-aside.md)) | `UnreadableFoldersTest` | |

The earlier releases' rows are made by rewriting today's.
