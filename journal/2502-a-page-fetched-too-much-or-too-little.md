# A page fetched too much, or too little

A scan takes rows from one replica and heads from another, and then fetches the rows of the heads that are news. Both bugs need a replica that is more than a page behind.

**Found by** an outside test: one list by prefix ended a server. The fetch went on until it had the rows of all the heads, up to 1,000 documents.

**Found by** a review of that code: **a list in descending order left out acknowledged documents.** The fetch went on with the keys *above* the first that it had not got, and those were the ones that it had.

**Fix.** One fetch, and the page ends where that does. No loop is left.

**Cost.** More and shorter pages while a replica catches up.

**Test.** `UnequalReplicasTest.pagesStaySmallAndMissNothingThoughAReplicaLacksAllRows`. Without the fix all three ascending runs give a page that is too large, and one of the three descending ones misses rows.
