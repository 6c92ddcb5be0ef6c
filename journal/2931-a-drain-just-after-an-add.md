# A drain just after an add, on real processes (K70)

**Found by** an outside test, and mended in [1841](1841-early-drains-and-five-changed-tests.md), but only the simulator had shown that. The case `drain-just-after-an-add` drains each of three nodes the moment that `cluster add-node` returns. It says ok, so the runbook no longer says to try again.
I did not run it on a build that has the bug. `MachinesIT` already gives nodes up beside real spares.
