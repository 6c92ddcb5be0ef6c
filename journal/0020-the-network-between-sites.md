# The network between sites, without root

**Problem.** The local cluster needs a real delay and real cuts between sites, one-way cuts too, with no root and so no `netem` or
firewall. Traffic inside a site must not pay for it, it must work under TLS, and no production process may have a fault hook.

| option | for | against |
| --- | --- | --- |
| a relay on each node's broadcast address, `prefer_local` inside a site (not built) | configuration alone | every caller is 127.0.0.1, so the relay learns the source site only from Cassandra's handshake, which TLS hides |
| a `preferred_ip` for each source site in `system.peers_v2` (not built) | works under TLS | it lives on the disk that tests empty and replace, and must be planted in the middle of Cassandra's start |
| delay inside each node's Netty pipeline (not built) | no second trip through the kernel | bytes under way would die with their sender and freeze with it, which no network does |
| **Netty's `ChannelInitializerExtension` sends far connections to a link process** (chosen) | 20 lines, below TLS, loaded only with a flag that deployments never get. The same class silences an isolated server's CQL | a second trip through the kernel |

A node binds its own address when it calls the link, and the address tells the site. Faults are slots in one memory-mapped file: a
verb has taken effect when it returns, also for a process that is stopped or dead, and there is no control port to protect.

**A cut is silence.** Bytes and even the end of a stream are held. After 30 s, Cassandra's TCP user timeout, the connection is dropped with what it
held, as a real sender's kernel would. A lane holds 16 MiB and all lanes 256 MiB, after which senders block. It differs from a real
network in that a `connect` succeeds during a cut (the handshake then hangs), and in that a one-way cut leaves connections that run the other way alive.

**What it costs.** 108 connections, 20,000 messages of 1,100 bytes a second, delay 80 ms, a busy machine, after warm-up:

| link | CPU a message | median round trip | 8 streams |
| --- | --- | --- | --- |
| 4 loops, woken by each message | 40-42 µs | 82.2 ms | 2.5 GB/s |
| 4 loops, looking once a millisecond | 31 µs | 84.1 ms | 3.0 GB/s |
| **2 loops, once a millisecond** (chosen) | 27-28 µs | 84.2 ms | 1.9 GB/s |
| 1 loop, once a millisecond | 23 µs | 84.1 ms | 1.0 GB/s |

I expected the tick to halve the cost; it took a quarter off. The link's CPU is reported apart from Decant's (`linkCpuTime`).
