# The doctor needed the catalog

An outside test rebooted two of the catalog's nodes in a cut. The runbook sends the operator to `doctor` then, which read the list of nodes from that catalog, and said only that it had no quorum.

**Fix.** Without a quorum it asks the catalog's own nodes, which the charter names, and exits with 1. It costs nothing.

**Test.** The case `doctor-is-blind-after-a-power-loss`. The outside script expected exit 0, as the old help said. Since [3002](3002-the-doctor-called-every-cluster-healthy.md) a site that serves nothing is not called healthy, so the case requires 1.
