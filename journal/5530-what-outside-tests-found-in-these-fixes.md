# What outside tests found in these fixes

Each find repeated, and passes its control. [5525](5525-what-the-new-merge-has-broken.md) has four more, and 5527 to 5529 and 5531 those that are fixed. These are open, with cases in `by-hand/` that are expected to fail.

| case | cause | to try |
| --- | --- | --- |
| `a-revert-erases-another-sites-later-backfills` | A backfill has no timestamp, so only a server that has heard of the revert lifts it above the mark. By reading, the op `restore` is the same | Let every backfill claim its time. Rounds and collections read claims, so the simulator comes first |
| `a-given-up-delete-erases-a-first-patch` | No round has ordered a deletion from before the site's first patch. One paused server erased 32 of 66 patched documents | A patch of a root from before then puts the document again |
| `a-first-patch-fails-plain-writes` | A write that has reached its quorums is begun again as a round, and is then found too old | Answer 200 if only the use of rounds has changed |
| `a-copy-that-uses-the-bucket-first-deletes` | Whoever finds no label claims the bucket | Claim it before a move into an archive is accepted |
| `changing-the-interval-in-a-cut-shortens-keep` | A change copies its site's stale `keep` into a whole new row | Refuse it while a site is unheard, unless it names `keep` |
| `versions-of-chains-that-0-7-0-pruned-stay` | Only recorded chains are swept | Report an unknown folder that has old versions |
| `a-silent-ring-holds-up-other-writes` | A token has one line for all its tables in the room for work. Its puts of 10 kB to a healthy ring fell from 151 to 3 | A line and a share for each placement. One for each table would let a token fill the whole room |
| `guests-large-writes-get-429` | A write holds seven times its bytes for a round trip. Of 100 kB and from 200 ms away, 1,764 passed and 318 got 429, against 3,872 and none | The same, and four times for a table without a mirror |

## Tests that have become less strict

A review of the changed tests named these. Each must get its strictness back.

- `RoundHistory` and `AssumptionsTest` excuse the second row above.
- `lib-record-check.js` takes a nested value of another put, and does not check that crossing patches apply once.
- Three loads take 410 for early plain writes, and nothing bounds how often a write is overtaken.
- Eight stories run at level 6 only. Seven pass at level 7, and one does not reach its trap there.
- The simulator's operator repairs the nodes that a new home waits for.
- `ClonedClusterTest` no longer demands that the original spares a clone's objects, `LostClaims` no longer counts a false alarm of foreign marks, and `RarePaths` exempts two more events.
- `spoilAnObject` no longer checks that replication goes on beside a missing object.
- `a-site-counts-until-it-is-retired` no longer waits for a mover to be ready.
- Ordinary seeds still have no bucket.

## Leads, by reading only

- A listing that SeaweedFS cuts short could pass for an empty folder, after a deletion of over 1,000 objects was interrupted.
- A purge does not try again to delete old versions.
- A cut may bring back a schedule that has ended.
- Fast clocks in a revert's site may erase later writes of a site whose clocks are right.
- A stopped revert does not look for retirements again after its barrier.
- A reserved patch's late try may overwrite a later put.
- The Java client's batches reserve again only for a key's last op.
