# Attacking the fixes for batches, placements and the fence

A reviewer who wrote none of it went through 0900 to 0908.

**What broke,** and is fixed: a replaced ring [took a retired site's rows](0910-a-replaced-ring-took-a-retired-sites-rows.md), the [note of fences](0911-a-note-of-fences-was-believed-too-late-and-too-readily.md) had two gaps, and a confirmation [voided a rollback](0912-an-overtaken-confirmation-voided-a-rollback.md).

**What held, in the simulator.** A creation that is sent elsewhere after the first has taken writes keeps them (`PlacementTest`). A promoted move that a lost batch left paused is resumed (`BatchTest`).

**What held, by reading.**

- A mover turns an order away only on a record that it has just settled with every site. A placement that it does not know counts as open. So a cut or an old catalog makes it wait, and no more.
  Its configuration matters only if that gives the short name to another ring, or offers a stand-in that others lack.
- A creation that is sent elsewhere gets no wrong answer. The 202 shows no primary, `GET` shows the real one, `decant table create` names it and exits 1, and a restore is refused. The API's page now says so.
- An overtaken confirmation follows the site's switch, and a retention is timed from it, so none ends early.
- A look at a purged storage goes by its id, which no later storage has. A ring that the configuration lacks fails the look, and not the queue. Two movers that take an overdue look can file two, which doubles that storage's looks.
  One failed look at a placement that is closed is the last, even if its ring is still there. That costs only space.

**Changed tests.**

| test | verdict |
| --- | --- |
| `aServerThatIsPausedThroughARemovalPutsNoTableThere` | It no longer asks that there is no table, which nothing promised. It asks what was promised, and at every 50 ms. Accepted. It had no writes, so the test above was added |
| the two tests of a table on the builders | Only their set-up changed, and it still checks that the table is there |
| `emptied-node-hears-a-retired-site` | As strict. Without deleting the note it would be weaker |
| `BatchTest`, `MissedPurgeTest`, `FenceKeeperTest` | Assumptions became assertions, and set-up is shared. Stricter |

The new tests in the simulator are deterministic. `theFenceWaitsForAStream…` waits for something not to happen, so a busy machine cannot fail it.

**Not tried.** The patch for streams on a real stream, and a real cluster with a year of purged storages.
