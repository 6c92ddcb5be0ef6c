# The scenarios' runs on the own store

## What `new-credentials` found

1. **A restarted node said that it was ready while it lacked shards.** At its start it asked each neighbour once, with a timeout of 1 s, and gave up in silence. A process that has just started, with TLS, can take longer.
   Its neighbour then went down in turn, and 29 requests failed in one step, of which 20 are allowed. It now tries three times, for 5 s each, and is ready once one neighbour that votes has given it what it lacks. `FollowingTest` fails without that.
2. **TLS under the quick compiler.** On few cores a local cluster's processes use only that compiler, which does not use the processor's AES. 71 of a node's 129 samples were in AES-GCM, and no move ended within 120 s, before any fault.
   A cluster with TLS is no longer frugal unless it is told to be.
