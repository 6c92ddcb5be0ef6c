# A catch-up and a retirement waited for each other

**How it showed.** In `catch-up-waits-for-retired-site`, two emptied nodes waited for ever for a retired site's nodes to show their tokens. In `rebooted-builder-blocks-a-retirement`, a builder that was alone in its
site waited for a lost site before it opened its CQL port, and the fence needed that port.

**Cause.** The catch-up took the other sites from the node's configuration, and knew nothing of retirements. The fence went through CQL, which opens last.

**Fix.** The catch-up leaves out retired sites, and asks anew at each attempt. The bulk port opens before the catch-up, with the fence as its only call, and the node that takes it passes it to its neighbours.
One mover of each site repeats the fence every 15 s, for a ring whose nodes have all lost their markers there.

A site whose catalog itself waits for the lost site cannot agree to a retirement at all. There an operator tells those nodes to go on: see the runbook.

**Test.** Both run among the scripted cases.

**Cost.** Once a site is retired, one call for each ring and site every 15 s, and one question to each neighbour. A damaged node whose only other sources are retired now opens with what its site has, as in a cluster of one site.
