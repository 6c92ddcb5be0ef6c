# One port for the whole catalog, and one thread for the protocol

**Problem.** The protocol keeps a dozen kinds of state in the store: facts, roster, bulletin, agenda, checkpoints, repair
rounds, and later tokens and batches. Whatever lives in an adapter is code that the simulator never runs, and the parts
that had not been modelled (roster, bulletin, caches) are exactly those whose safety hangs on a timestamp or a tombstone.

| option | for | against |
| --- | --- | --- |
| a port and a CQL table for each kind | typed columns that `cqlsh` can show | each kind is written three times: CQL, fake and contract. "Erase at the last counter" would live in the adapters, unsimulated |
| **one `Ledger` port: sheets of sorted lines with explicit stamps** (chosen) | four methods. Stamps, erasures and encodings are in `core/`, so the simulator runs them. Batches, placements and tokens needed no new schema | values are opaque in `cqlsh`; all sheets share one compaction and one grace period |

No option was timed: a sheet is one partition either way.

**Values** are fields in order with a CRC. A damaged fact makes its table unavailable rather than being skipped, because
the fact that cannot be read might be a promotion. A line whose key is no fact at all is ignored.

**Threads.** All of `core/` runs on one loop a process, and ports complete their futures there. The alternative, a
concurrent cache under many request threads, would use a big machine better, but the simulator would then run a
different program from production: it cannot interleave threads. The customer has 600 servers for 2.4 million
requests a second, 4,000 each, which one loop carries. A larger machine runs more servers.

**Removing a safeguard** must be possible in the simulator and impossible in production. A flag in the settings would
be reachable. So `Safeguard.holds()` is the constant `true`, and the simulator loads a copy of the classes with that one
method rewritten. The calls double as an index: search for a rule's name to find where it is kept.

**The hash** of a key is the top 62 bits of SHA-256, not a faster hash from a library. `core/` stays on the JDK alone, no
client can aim many keys at one value, and a span of hashes and its end fit a signed long in Java and in CQL alike. Pages
end between hashes, so a cursor is one number.
