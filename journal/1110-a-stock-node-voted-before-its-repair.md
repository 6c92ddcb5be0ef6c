# The recipes let a stock node vote before its repair

**How it showed.** An outside tester of the clients followed `docs/storage.md` for a stock node with an old disk, and 300 of 300 reads were stale before the repair. With the recipe for an empty disk, 340 of 360 were. Neither recipe had ever been run (0845).

**Cause.** A node that has not joined is no replica for its peers, but it opens its CQL port. Servers then use it as a coordinator, and it counts its own rows toward the quorum.

**Fix.** Both recipes keep that port shut until the repair is done. Running them to their end showed a second fault: on an old disk `nodetool join` answers that the node has joined already. That recipe now ends with a drain and a plain start.
They also now say to wait until the peers list the node as down, since a peer that takes it for alive would read from it. That step is by reasoning: no case shows the need.

**Not done: refusing such a coordinator.** By reading, an old disk's `system.local` says that it has joined, so only gossip tells. The answer would hold for one run of the node, and the driver connects to the next run, and sends to it, without asking us first.
A check would thus narrow the window and not close it, and the flag closes it.

**Test.** The cases `stock-recipe-for-an-old-disk` and `by-hand/stock-recipe-for-an-empty-disk` take flags and commands from the page. Each ends with reads that only the repaired node can get right. On three stock nodes of one site they passed, in 303 and 251 s on a loaded machine.
With the old flags the first fails with a stale read. A repair across sites was not run.

**Cost.** One more start of the node, or one more command.
