# Attacking the switch and the gathering

A reviewer who wrote none of it went over [0820](0820-a-purge-took-a-write-that-one-replica-had.md) to [0828](0828-retentions-ended-one-by-one.md).

## What broke

- The status of a promotion blamed the healthy site ([0829](0829-a-promotion-blamed-the-healthy-site.md)).
- A served table was not found ([0830](0830-a-served-table-was-not-found.md)).
- A later move kept clients on a dead ring ([0831](0831-a-later-move-kept-clients-on-a-dead-ring.md)).
- The export of a deleted table lacked a write ([0832](0832-an-export-left-out-the-old-primary.md)).
- A write on one distant replica is still purged, and now has a test ([0833](0833-a-write-on-one-distant-replica.md)).

`move-after-a-lost-site-drops-its-writes` and `lost-promotion-purges-acknowledged-writes` then said ok, unchanged, and the short `ghost-promotion` passed.

## What held, by reading only

- No storage is purged while a site has it live: an expiry needs every site's confirmation of a promotion, which counts as its switch. Idle rollbacks are pruned only below such a promotion.
- Servers of one site whose live sets differ share the new primary, and a read repairs into it before it answers.
- A mover of 555dafc only confirms, and does not announce that. Servers drop a view with the old primary within 5 s by themselves.
- The switch's carry goes on in a hold. The gathering does not, and its checkpoints name the storage and the retired sites.

The gathering was not run on a large table, or on a stock ring.

## What it still costs

`promoted` no longer means that clients are free of the old ring, and the API's page and the runbook now say so. A cancel that finds the promotion is a rollback, and needs the destination, even if no site has switched.

## The changed tests

| test | verdict |
| --- | --- |
| `LossesInMoves`, which spared later tables of a name | Weaker. The fault is whole again |
| its rule for rings without logs | As before: it only moved there from the store |
| the four sharpened stories, and those whose `# catches` moved | As strict. The earlier text of each still comes back unchanged, on three seeds |
| `RequiredSettingTest` | Stricter |
| `StoriesTest.aForgottenPromotionIsReadAfterACancelWhoseDestinationIsDead` | Passed by chance: 8 of 200 seeds failed on the code that it came with. Replaced, as below |

In five of those seeds a read came before its server had heard of the cancel's promotion, and met the dead ring. In three the promotion outlived the loss, so the cancel was a rollback. A change of a note's timing made its one seed fail.
Now the mover crashes with the catalog. The reads at once may fail but not be stale, and a second later all must succeed. It passes 200 seeds of 200, runs three, and breaks a promise without `settle-before-switch`.
