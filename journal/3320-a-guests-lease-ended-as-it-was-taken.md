# A guest's lease ended as it was taken

**Found by** the simulator: seed 730000035 on c353a4ab. A minute after the last fault, a new feed got 503.

**The cause.** A site that uses another's replicas chooses its host under a lease. Since [3000](3000-a-frozen-server-read-an-old-copy.md), a step of the nodes' clocks ends a process's leases when it next hears those nodes, which can be much later. That happened during a renewal, and the request that waited for it failed. A pause, or a step of the server's own clock, did the same. Requests that wait for a server's own lease already go on to the next renewal.

**The fix.** `Hosts` renews up to three times for one request.

**The cost.** A catalog that is slower than a lease takes longer to fail such a request.

**The test** is `GuestLeaseTest`, which failed before.
