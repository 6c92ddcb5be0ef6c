# A far mirror locked a retired site's last writes in

**Found by** an outside test, `a-move-locks-a-retired-sites-writes-in`. A site was retired while a table mirrored to a placement of other sites alone. Its own copy had the last 20 acknowledged writes, but every scan got 503, and a retired site takes no cancel.

**Cause.** A scan reads every live storage, and the other sites' replicas refuse a retired site for good.

**Fix.** If that fails in a retired site, it reads the storages that it holds itself, and the one to which it last switched. That one has all that the site acknowledged or read. Deleted tables are read likewise.
If that storage is far too, the scan still fails, and the writes are in the sites that hold it. No local mirror is left out, since the site's catalog may have lost a switch to it.

**Cost.** Each page of such an export is first refused by the far mirror.

**Test.** The scan of the story `a-retired-site-does-without-a-far-mirror` failed before.
