# Tests for four earlier fixes

A review found that these had no test of their own. Each test failed with its fix taken out.

| fix | test |
| --- | --- |
| A write that waits too long for its key gets 429 (2582) | `DocumentWritesTest.aWriteThatWaitsTooLongForItsKey…` |
| A failed conditional op has no retry after a later put (2583) | `DecantClientTest.aFailedConditionalOpHoldsBackALaterPut…` |
| A slow round looks for lost ballots (2585) | the story `a-slow-round-outlasts-its-ballots` |
| A restore of merged patches asks for a larger batch (2581) | `DecantClientTest.onlyARestoreOfMergedPatches…` |
