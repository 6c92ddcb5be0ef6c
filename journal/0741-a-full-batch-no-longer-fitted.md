# A full batch no longer fitted

**How it showed.** In a review of [0640](0640-all-tries-of-a-write-have-one-version.md), which names it as a cost. A batch within 65,000 bytes of 16 MiB got `413` through the Java client, although the API takes it.

**Cause.** The client adds 65 bytes to each write, and they counted toward the limit.

**Fix.** A batch with `reserved` in its query has room for 1,000 reservations more. Any other keeps its limit to the byte.

**Test.** `DocumentCases.reservationsTakeNoRoomFromABatch`.

**Cost.** None.
