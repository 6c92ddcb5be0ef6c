# Adding the other side's site stopped a cluster

**Found by** the simulator, in stories that looked into [3623](3623-two-clusters-add-one-site.md). East and west had retired each other, and north had joined west. East then added north too, and stopped as retired.

**Cause.** Both sides keep the cluster's id, so north's nodes passed east's check. East then took north's calls, and north counts east as retired.

**Fix.** `site add` refuses a node whose charter has fenced the asking site.

**Cost.** None is known.

**Test.** `RivalAdditionsTest.theOtherIsThenRefusedAndServesOn`, which failed before.

## Both at once (open)

If both checks come before the nodes have a charter, nothing refuses. The new site then shuts out both and answers `table-not-found`, or it joins one and stops the other. `RivalAdditionsTest` is expected to fail for each.

Eight stories looked for worse, with two to twelve seeds each. In them one side had moved the table and purged the copy that the other still used, and in five north's nodes were split between the sides. No order or row crossed, and each side's scan had all of its writes. That is no proof. By reading, a node takes another site's rows only under a lease for which it asks its own site's catalog nodes, and so it soon learns both fences.

A fix needs the new nodes to agree on one side before either announces them. That is a new call and a new stored state, and was not built.
