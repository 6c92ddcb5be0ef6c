# An overtaken purge skipped its last carry

**How it showed.** By reading. The new primary loses its disks after every site has confirmed DROPPED, and an operator orders another move before the first site has carried once more. A hold keeps that window open.
The later order then purged the old copy, the only whole one, without a look.

**Cause.** An order left out every storage whose purge an earlier one had *reached*, though the last carry is part of that step's work.

**Fix.** It leaves one out only if some site has confirmed that purge. A carry never writes to its source, so one that is half purged does no harm.

**Test.** `MergeTest.aPurgeThatWasOvertakenBeforeAnySiteHadDoneItLeavesItsLastCarryToTheNextOrder` fails without the fix.

**Cost.** Such a copy is compared with the later order's target in full.
