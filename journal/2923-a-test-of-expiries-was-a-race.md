# A test of expiries was a race

**Found by** a review. `ExpiryTest.theDeletedTablesOfOneNameExpireSideBySide` failed on 2 of 13 seeds. It wants eight tables' expiries to be confirmed before any purge is.

**Two causes.**

- Each deleted table had a probe of its own. Their answers came apart, so retentions that were over together ended in several writes. One probe now serves all tables of a name. After that 1 of 60 seeds failed.
- In that seed, 21, all tasks ran side by side. But random stalls held one table's step for 2.5 s, in which another took two steps. No promise forbids that, so the test was wrong.

**The test** now stalls every call to a port alike, by up to the same 600 ms, and its assertions are unchanged. It passed on 60 of 60 seeds. With a mover that takes one task at a time it fails, as it should: the first purge was the 10th confirmation, and the last expiry the 42nd.
