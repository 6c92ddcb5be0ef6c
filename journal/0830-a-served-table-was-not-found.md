# A site answered that a table it had served was not there

**How it showed, and the cause.** See [0826](0826-a-forgotten-creation.md): the site lost the only record that the creation was promoted. The simulator's fault had been narrowed to avoid that, and is whole again.

**Fix.** No creation is promoted before every site has confirmed MIRRORING, so a site that has caught up from any other still knows of that step. From then until the promotion, requests for documents get 503 and not 404.
Before that step no site can have served the table, and the answer is 404 as ever. So it was in a retired site, until [1260](1260-a-retired-sites-backup-left-out-a-table.md).

**Tests.** The story `a-creations-promotion-is-forgotten` broke a promise before. In runs without faults the simulator allows this 503 exactly where it allows a 404.

**Cost.** A client that does not wait for `primary` can get a 503 where it got a 404.

**What stayed open.** For that time the table showed no primary, until [1221](1221-a-served-table-showed-no-primary.md). A backup that began just then left it out, until [1001](1001-a-backup-left-out-a-served-table.md).
