# An import stopped at an overtaken retry

**Found by** an outside test of [5400](5400-an-earlier-write-never-erases-a-later-one.md), which had caused it. An op got 503, its key was patched, and its retry got `412 reservation-overtaken`. The import took that for a bad line.

**Cause.** The client reserves again only for an op that has no reservation yet.

**Fix.** The import then sends the line anew.

**Test.** The case `by-hand/an-import-stops-at-an-overtaken-retry`.
