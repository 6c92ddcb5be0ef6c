# No test needed the larger direct memory

**How it showed.** Every test passed without `MaxDirectMemorySize` (0490).

**Whether it is still needed.** It is. A node with a heap of 256 MiB held 114 MiB of direct memory when idle, and 246 MiB after 45 s of large writes in a cut.
One with 192 MiB took 3,000 writes of 120 KB from 256 clients. Without the setting, it ended after 463.

**Cause.** `WriteFloodIT` has 32 clients, and such a flood took 181 MiB of the 256 that the JVM would allow by itself.

**Test.** After its flood, `WriteFloodIT` now demands that the node uses less than half of the direct memory that it may. Its workload and its other demands are as they were.
To end the node in earnest would take the smallest heap and eight times the clients, and whether it ends would depend on the machine's speed.
