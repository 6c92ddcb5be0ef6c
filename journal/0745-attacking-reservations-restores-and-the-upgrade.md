# Attacking reservations, restores and the upgrade

By a reviewer who wrote none of [0640](0640-all-tries-of-a-write-have-one-version.md) to [0651](0651-the-command-line-expires-an-earlier-move.md).

**What broke.** [0740](0740-a-batch-wrote-below-its-own-get.md), [0741](0741-a-full-batch-no-longer-fitted.md), [0742](0742-a-repeated-batch-said-that-nothing-changed.md),
[0743](0743-a-lost-race-took-the-version-floor.md) and [0744](0744-a-server-refused-its-own-reservation.md). Each has a test that failed without its fix. On real processes, with the fixes,
a batch of exactly 16 MiB went through the Java client, and four restores that raced another site's creation kept their floors.

**What held, by reading only.** No writer's token chooses a timestamp or a tag. A reservation is bound to its site, key and incarnation. A late try meets deletion markers, which are never collected.
A restore that is resumed in another site, and then in the first, sends all again. An export has its name only when it is whole.

**Still open,** each with a test in `DocumentWritesTest` that is expected to fail:

| what | why it stays |
| --- | --- |
| A plain try whose hang-up is held up with it undoes a later write | A server cannot tell it from a new write. The client must reserve |
| A restore's creation is held up while another of that name and shape is promoted and written to. The backup then replaces those writes, if its clock was ahead | The restore would have to learn that a rival was ever promoted, which is pruned. Not tried |
| Nodes take two restored texts with one version and CRC for the same | It takes an operator who crafts them and wins a race. Stamps would need a longer digest. Not tried |

**The upgrade from 555dafc.** The new scenario `upgrade-from-last` starts there. `upgrade` stays as it was, as it tests something else: its old movers cannot reach new nodes, while those of 555dafc go on working.

| run | result |
| --- | --- |
| short, twice | passed: 31,299 and 45,078 requests, none failed; 191 and 144 moves; 167 and 241 s on a busy machine |
| the same with TLS, once, by a change that was not kept | no wrong answer in 94,296, but **failed** for 129 closed connections. 105 came before the first restart, when requests took 9 s on an overloaded machine, and 24 while the nodes changed. The servers were then still the old ones. The cause was not found |
| by hand: two rings of one node a site, two of the four nodes killed | all that 555dafc had left worked: tokens and a revocation, a cursor, an idempotency key, a deleted table, a held and a paused move, a rollback, an expiry, a paused batch, and a backup. Both releases' commands wrote to a site with a server of each |
| a deployment that 555dafc rendered, rendered again | it keeps its token |

The runbook now lists what to leave alone while releases are mixed.

**Changed tests.** All are as strict as before.

| test | verdict |
| --- | --- |
| `DecantClientTest`, `ScriptedServer` | No assertion changed. Only the new requests for reservations go unheard |
| `FakeRing`, `BulkOnNodesIT` | A checksum more, which is 0 unless a test sets it; a renamed call, whose stamps say more |
| `formats.txt`, `Fact.Reached` | A trailing field. `RecordCodecTest` shows that it is absent without a floor |
| the simulator's late first tries | More faults, and the same checks |
| the four carried cases | Three are unchanged, and one has a function inlined |
