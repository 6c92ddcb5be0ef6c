# The doctor passed a ring that lacked a site

**How it showed.** An outside tester of the clients read it. Rows cross sites only within a ring, and the doctor compared a ring's replication only with that ring's own nodes. So it had no word for a stock ring that had no node in some site, or was a separate cluster in each.

**Fix.** A ring that lacks a site which another ring has, and which is not retired, breaks a promise. If every ring lacks the site, nothing in a server's configuration names it.

**Test.** `RequiredSettingTest.everyRingMustSpanEverySite`, of the new rule alone. No such ring was built.

**Cost.** While a site is being retired, and is gone from only some rings, the doctor names those.
