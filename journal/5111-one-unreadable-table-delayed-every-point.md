# One unreadable table delayed every point

**Found by** a review. While one table could not be read, each point waited an hour for it, whatever its schedule, and so did the other tables' backups.

**Cause.** A point gave up only after an hour in which nothing had advanced.

**Fix.** Once the next point is due, a table that has got nowhere for five minutes is left out and named, if another table has been saved and the bucket answers. The table's own latest point stays.

**Cost.** Such a point shows `failed`, and a full save of that table begins again in the next.

**Test.** `PointsTest.aPointEndsWithoutAnUnreadableTableOnceTheNextIsDue` fails without it.
