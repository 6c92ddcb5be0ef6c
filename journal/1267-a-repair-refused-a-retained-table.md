# A repair refused the name of a retained table

**How it showed.** An outside tester saw that [0720](0720-a-retained-table-drops-out-of-the-directory.md) says to name a retained table in a repair, and that the repair refuses the name.

**Cause.** The request wanted a current table of each name, though the repair itself reads retained ones too.

**Fix.** A retained one will do.

**Test.** `RequestedRepairTest.itMayNameATableThatIsDeleted…`. It failed without the fix.

**Cost.** None.
