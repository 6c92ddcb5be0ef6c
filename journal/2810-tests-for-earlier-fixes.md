# Tests for earlier fixes, and waits that stay

A review listed these as unproven. None needed a change of the product.

| what | its test | seen to fail |
| --- | --- | --- |
| Salvage goes on from its page, and backs off | `SalvageTest` | with each taken out |
| A last copy below a floor of 0.4.0 is saved (K3) | `a-last-copy-below-an-unnoted-floor-is-saved` | with that floor taken for certain |
| An inherited floor revives nothing (K12) | `a-replica-misses-an-unnoted-collection-and-one-that-inherits-its-floor` | without 2381's rule: the document returned |
| A loss of power is no damage (K27) | `DamagedFilesTest.aLossOfPowerKeepsAnySectorsOfTheLastWrite`, 40 seeds | without `TornTail` |
| Repeated holds leave no compaction stuck (K50) | `RocksDisksTest.holdsThatComeAndGo…` | without the added threads |

The first story of K12 passed without the rule: a whole replica carries only what its keeper's lineage lacks. It takes a damaged folder.
K27's disk is gone, so that this was its cause stays inferred. So does K40's, whose failure to unpack `CompressionTest` plays in a JVM of its own.

**The waits** name what they wait for, which `JoiningTest` and `OldDisksTest` check.

- A join beside a dead neighbour (K35), or after two reboots in a cut (K36). The silent one may have a write's only other copy.
- A group that was founded on two removed nodes (K48). They may have voted together before the third lost its disk, which looks the same. Its test is expected to fail.
- A new site's groups (K48, [2550](2550-a-new-site-waited-for-a-dead-node.md)). Two more stories did not stall: a site is counted only after it has copied every table, and so after those groups have joined.
