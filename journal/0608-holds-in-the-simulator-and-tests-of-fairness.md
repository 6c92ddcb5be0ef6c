# Holds in the simulator, and tests of fairness

[0495](0495-the-last-check-again.md) found that no seed holds a site, and that four tests of fairness between tables had no successor.

**Holds.** In a fifth of the runs, operators now hold sites at random for up to 15 s, or end a hold. Every check applies as before.

**Fairness.** `PacerTest` has a successor for each. The pacer no longer ranks tables by size, so two of them state less than the old ones did.

| was | is | |
| --- | --- | --- |
| `noRunOfSmallerTablesHoldsUpALargerOneForEver` | the same name | The same 40 s, and the larger table now comes last |
| `anEndlessRunOfSmallChunksLeavesLargeOnesHalfTheRate` | the same name | The same upper bound. Large chunks may get more than half |
| `theSmallerOfTwoLargeTablesGoesFirst` | `aSmallerTableWaitsOnlyForWhatALargerOneHasOnOffer` | **Less.** It waits for eight chunks, however large the other table is. It used to wait for one |
| `aChunkThatHeldFarMoreThanItPaidFor…` | `withoutACapAChunkThatHeldFarMoreThanExpectedHoldsUpNoOtherTable` | **Less.** Under an operator's cap, all of a mover's tables wait until such a chunk is paid for |
