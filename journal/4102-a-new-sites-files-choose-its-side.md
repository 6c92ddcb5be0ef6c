# A new site's files choose its side

**The problem.** Two sides that have retired each other are two clusters with one id. If both added the same new site before its nodes had found either, it shut both out, or stopped one as retired. `RivalAdditionsTest` showed three such ends.

| option | why not, or what it costs |
| --- | --- |
| The new nodes pledge themselves to the first side that greets them | A node without a cluster has no note to keep that in. Calls that cross leave some nodes pledged to each side, and need a way to undo it |
| A retirement gives its side a new cluster id | Every process and folder names the id, so each ordinary retirement would have to change them all |
| **Each new node's `retired` must name every site that the asker has retired, and not the asker** | One optional field in the greeting. The runbook already has the operator write that list, and `decant cluster add-site` writes it |

Only the last was built. No list suits both sides, as each has retired a site of the other. An operator who has skipped that step of a retirement is now refused when adding a site, with the line to add. Requests and moves pay nothing.
