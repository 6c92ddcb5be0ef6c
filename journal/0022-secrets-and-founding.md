# A secret instead of Cassandra's roles, and rings that keep their nodes

**Problem.** Storage must ask for credentials, and a site that is cut off, or a node whose disk was emptied, must still admit its own servers.

| option | for | against |
| --- | --- | --- |
| `PasswordAuthenticator` (not built; still supported on rings that you bring) | familiar; a role for each user | starts with the password `cassandra`. Roles live in `system_auth`, one replica by default, so logging in needs one more keyspace to replicate, repair and catch up |
| client certificates (not built) | no password | Cassandra's mutual TLS maps them to roles in that same keyspace |
| **one random secret, its digest in the yaml** (chosen) | no default, no table, nothing to be cut off from; 60 lines | one identity, and no rotation without a stop |

Only Decant's servers and movers talk to these rings, and they all need the same rights, so roles would separate nobody. Between nodes both
ends show a certificate of the deployment's own authority. Only nodes' certificates are good for calling, so a server's key cannot join a ring.
JMX is not secured but absent: `SecureClusterIT` reads the kernel's socket table and finds three ports, all TLS.

**Problem.** A ring of 480 nodes that bootstraps one node at a time would take hours to start: each waits out a 30 s ring delay.

Each node gets one token, spread evenly within its site, and all start at once with nothing to stream. With three replicas on neighbours, each
node holds exactly its share; with random tokens it would not. The price is that a ring cannot take one more node and stay even, and that a node
which joined this way would lack its rows. So `deploy render` refuses to change a ring's nodes. Storage grows by founding a larger ring and
moving tables to it, which is the job that Decant is built for, but needs both rings' machines for a while. Growing a ring in place is not built.
