# Read errors that pass could set a whole group aside

**Found by** a review of [3371](3371-a-disk-that-read-nothing-counted-as-damaged.md).

**Cause.** A file that fails to be read for a minute counted as damaged, unless trial reads showed that the whole disk had failed. No trial can tell a bad sector from an error of a few files that will pass. So all three replicas could be set aside together.

**Fix.** Such a failure is now `UNREADABLE`. The replica closes, and sets its folder aside only if two neighbours then vote. So only one goes at a time, and nothing rests on it. Otherwise it tries the folder again. After 15 minutes of that, one voter is enough, so that two real bad sectors are still mended unasked. The last replica stays.

**Cost.** Beside a neighbour that does not vote, a bad sector is mended 15 minutes later, and beside two not until one votes. One replica's intact folder can still be set aside and copied anew, and two if the errors last 15 minutes. Those folders are kept in `aside/` if any part stays unread.

**Tests.** In `UnreadableFoldersTest`, those of two and of three replicas failed before.
