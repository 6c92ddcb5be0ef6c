# A restore waited for a site that joined later

An outside test stopped a restore, moved its table, added a site, and ran the restore again. It showed "every site must confirm" for ever.

**Cause.** A restore may fill a table only if no site's confirmation of the creation names a rival. A promotion can overtake a third site's confirmation, so the server hid the primary until each of today's sites had confirmed. A site that joins after the next order never does.

**Fix.** If a confirmation is missing though the creation is over, the server asks every site for the order's facts and for its file, and decides on those. Whoever promoted the creation had all confirmations that there are. Taking a later order as proof was rejected: a site may hold any subset of the facts.

**Cost.** Such a repeat gets 503 while a site is cut off, where it used to wait.

**Test.** Without the fix this fails: the case `restore-hangs-after-a-site-is-added`.
