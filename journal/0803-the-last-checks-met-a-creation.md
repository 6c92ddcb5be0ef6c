# The simulator's last checks met a creation under way

**How it showed.** Seeds 3203318 and 3205296 at 354de141 ended with "table is in the last step of its creation". In both, each side of a cut had retired the other.

**Cause.** The test was wrong. Its last checks follow one side, and then export the tables of the other, whose creations nothing has waited for. They took a 404 for such a table, and since
[0830](0830-a-served-table-was-not-found.md) it gets a 503. Both creations were promoted within three seconds.

**Fix.** The export is asked again until it succeeds or is refused, within the usual four minutes. A creation that never ends there fails the run, which it did not while it got a 404. Any other failure still does at once.

**Test.** The story `the-other-side-is-still-creating-its-table`, which fails with the old check.
