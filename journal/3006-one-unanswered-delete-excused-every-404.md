# One unanswered delete excused every 404

A review found this in the scenarios' checker (K83). Once a delete of a key had gone unanswered, every later put of that key could be lost unnoticed.

**Fix.** Such a delete has one version, though nobody knows it. Each 404 needs a version between its floor and the next that its site showed. The checker finds the fewest versions that serve all of them, and there must be as many unanswered deletes.

A lost write that is overwritten before anybody reads the key still passes. No answer differs then.

**Test.** `CheckerTest.anUnansweredDeleteTakesADocumentOnlyOnce`, which failed with the old checker.
