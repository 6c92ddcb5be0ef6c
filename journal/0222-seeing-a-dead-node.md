# Seeing a dead node

**The problem.** 80 s after one of three nodes was killed, status, console, metrics and alerts all showed nothing.

| option | why not, or why |
| --- | --- |
| each site's mover probes its nodes, and reports through the catalog | Silent just when the catalog's own ring is the one that is dying. A node that is catching up has no port open |
| a virtual table that asks every peer when it is read | It was there for damaged files. A message to each node for each look, and one slow second counts as down. Removed |
| **each node gossips its state and figures; a server asks any one of its site** | One call a ring. Needs no catalog and no mover, and covers every site |

A node is down after 12 s without news, and not by Cassandra's detector, whose threshold works out at 18 to 37 s for gaps of 1 to 2 s. Names come from each node's list of its ring, so one that never started is listed too.

**A wrong guess:** the first build showed the answering node itself as down, as a node never hears news of itself.

In the test the console named the node 13 s after the kill. Where no node of a ring answers in the server's site, the other sites' nodes are shown as last heard, and marked so.
