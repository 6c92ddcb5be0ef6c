# A page of heads fetched a thousand documents

**Found by** two outside tests.

**How it showed.** A page of six archived documents of 300 KB read 600 MB from the bucket, and failed beside one dead node.

**Cause.** The replica that gives only heads counted no bytes for them, and so read on to the limit. An archive fetches a head with its row.

**Fix.** In an archive it counts the rows. The same page read 9 MB, and took 150 to 233 ms.

**Cost.** None.

**Test.** `BadObjectsTest.aPageOfHeadsEndsByTheBytesThatWereFetched`.
