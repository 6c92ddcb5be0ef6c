# A target that loses two disks after the switch

**Nothing was changed, and this was not run.** An outside tester asked why nothing carries from the old copy if the new primary loses two disks between the switch and `dropped`.

At its switch a site's quorum of the target has every row of the old copy, and from then on it is a table like any other. Two replicas of a site that lose their disks answer nothing until they have caught up (`docs/storage.md` at 8daf97dd).
So a row is missing afterwards only if it was on those two alone, and had reached neither the third nor another site. That is the exception X2 of [the promises](../lab/PROMISES.md), and holds with or without a move.

The old copy may by chance have such a row, and then the carry at `dropped` brings it back. To carry sooner would shorten that case, and could not close it: [0825](0825-some-look-is-the-last.md) says why.
