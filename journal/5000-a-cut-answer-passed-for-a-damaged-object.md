# A cut answer passed for a damaged object

**Found by** a review, and shown by an outside test.

**How it showed.** One connection closed in the middle of a read. The restore failed for good with "is damaged", a revert stopped a third of the way, and an intact chain was spoiled. SeaweedFS answers every read so while its volume server is down. And when a cache answered one range with the whole object, a revert deleted 941 good documents and said `done`.

**Cause.** The JDK ends a short body without an error, and `S3Store` looked at neither the status, the range nor the length.

**Fix.** `ByteRange` says how many bytes a head announces, and only if they are all that the object has of the range. Anything else is an outage, whose message names the object. The read of a frozen object is a `DamagedObject`, and a listing shows which are frozen.

**Cost.** A store that ignores ranges cannot be used.

**Test.** `MisbehavingStoreTest` cuts an answer at every byte, and gives ten wrong heads. Those eleven failed before.
