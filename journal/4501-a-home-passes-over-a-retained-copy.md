# A new home passes over a retained copy that is down

**The problem.** A succession waited for a quorum of every copy that is not purged ([4060](4060-a-table-has-one-home.md)). So a ring that was switched off after a move stopped the table's conditions once its home was retired.

| option | what it lacks or costs |
| --- | --- |
| Pass over it | It may alone have the old home's last acknowledged write, and there would be two winners |
| Pass over it once the primary covers the vectors that the old home stored at its switch | That covers what was acknowledged. A round that *failed* during the move can lie in the old copy alone, and replaced the new home's winner when the ring came back |
| The home finishes its open rounds after each switch, and records that | Every move would scan the ballots, for a fault that few clusters ever have |
| **The vectors, and the new home's conditional writes end the old home's [era](4500-a-later-era-outranks.md)** | Built |

A story showed each of the first two faults. No move or request pays anything. A succession asks each retained copy once more.

A home passes over a copy only if that lacks a quorum, and says so in a fact of format level 6. For an ended era also drops a patch of the old home that comes late from a silent replica, if the key has been decided since. It still waits if the old home had not switched, or its last writes before the switch never reached the primary.

**Tests.** `a-home-is-succeeded-beside-a-retained-copy-that-is-down` and `a-home-is-not-succeeded-without-the-only-copy-of-its-last-write`. The checkers excuse what a retired site had not been seen to replicate, so these stories pin the answers. Each got the wrong one without its rule.

**Taken out again,** with the [eras](4500-a-later-era-outranks.md#taken-out-again) on which it rested. It was the commit "Succeed a retired home beside a retained copy that is down". The late patch that an ended era drops was an acknowledged one that had reached a remaining site, which the guarantees promise to keep. A succession waits for every copy again.
