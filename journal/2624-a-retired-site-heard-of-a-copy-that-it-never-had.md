# A retired site heard of a copy that it never had

**Found by** the simulator: seed 510000578 of 7a7b6a39.

**How it showed.** A retired site could never export one table: "its shard is not filled".

**Cause.** The others had finished the table's creation without that site, and their facts still reached it. It took `copied` as proof that it had once opened the storage, and so the storage for lost. My first story showed the same for a move's mirror, which would also keep the site's last writes from being saved.

**Fix.** A site opens such a storage, empty, if only sites beyond the retirement have confirmed anything of its order. It has never switched to a mirror of that kind, so its scans still read the old copy.

**Cost.** None.

**Test.** The story `a-retired-site-hears-of-a-creation-that-it-never-opened`, whose export fails without either half.
