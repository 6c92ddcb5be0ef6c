# Old servers refused reservations amid an upgrade

**Found by** an outside test. A cluster of 0.2.0 had once retired a site. In step 3 of its upgrade, old servers answered 400 to each reservation of a new one, so the commands' writes failed. No release has this bug.

**Cause.** After a retirement reservations get a new format, once every server on the roster takes it. Old servers are only on the old catalog's roster.

**Fix.** The catalog says that its roster may lack servers until they are shut out, and the old format stays that long.

**Cost.** Writes of that time have no mark, like those of earlier releases.

**Test.** `upgrade-by-hand` sends a new server's reservation to an old one, and failed before.
