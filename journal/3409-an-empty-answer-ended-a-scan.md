# An empty answer ended a scan

**Found by** a review. The Java client took a `200` with no body, or with `{}`, for a last page. A faulty proxy could so cut an export or a backup short, with exit code 0.

**Fix.** A page must have its list, at no cost.

**Test.** `DecantClientTest.aProxysEmptyAnswerDoesNotEndAScan`, which failed before.
