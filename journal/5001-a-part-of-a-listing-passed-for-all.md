# A part of a listing passed for all of it, and a long one never ended

**Found by** a review, and shown by outside tests.

**How it showed.** The pruner deleted the chains of points within `keep`, after one listing without a body, or at a store that knows only S3's first kind of listing. And once a chain's pages together took longer than the bucket's `timeout`, no point ended.

**Cause.** The SDK takes an empty body for a page without objects, and a page without a token for the last. `ThreadedBucket` gave all pages one timeout.

**Fix.** A page must say whether it is the last, and else where the listing goes on, with a token that it has not given before. Each page is a call of its own, also of a listing of versions, and so is each deletion of a version. The pruner no longer deletes by a listing at all ([5100](5100-the-catalog-says-which-points-and-chains-exist.md)).

**Cost.** A store without `ListObjectsV2` fails once a folder has more than a page.

**Test.** Three tests of `MisbehavingStoreTest`, which failed before.
