# A survey went by groups from before a site was added

**Found by** the simulator, once every exception in a future was printed. Its operator had dropped the failure, and now reports it.

**How it showed.** To drain or remove a node of an added site threw an index out of bounds, at a server that had run since before the addition.

**The cause.** That server remembered the groups without the new site's replicas. Its survey left them out, and then took them in again as they were, since nodes told of them.

**The fix.** A survey reads a group anew if that should be in the site and is not. My first attempt only guarded the index. That would have judged a removal as though the node held nothing.

**The cost.** One read for each such group, at each survey while a site joins.

**The test** is the story `a-node-of-an-added-site-is-to-leave`. Its drain and its removal each threw on 5c2396e1.
