# A collection waits until it is alone

**The problem.** A collection could begin beside retained copies, unpurged copies and dead nodes. Each of those may keep a document whose deletion the table then forgets, and each had got a mechanism of its own: lists of markers in the catalog, vouchers from purges and hearings, and files in `doubted/`. They had 35 of the last 258 bugs, and two tests were still expected to fail.

Seed 720000252 of 1827d500 showed one more hole, and the product was wrong. A site was being added, so no collection asked its replicas. One of them had an old copy with a document that was deleted later, and saved that in `doubted/` though no fault had taken it.

## The options

| option | why or why not |
| --- | --- |
| One more voucher for each hole | The way so far: 2640, 2801, 3110, 3204, 3592 and 3802 |
| Refuse a collection while the table has another copy | A plan or a script would have to retry for a day |
| Let the collection's own order expire the earlier copies | It would end a rollback that an operator had asked to keep |
| **Accept it, and keep it queued until the table has one copy and every replica has answered or been replaced** | Chosen |

Only the top order is driven, and only an order's last steps purge. So a queued collection would have stopped the very purge that it waits for. Movers now plan as if it were not there (`WaitingCollection`). That is safe because a queued order has made no copy, and looks at the facts again once it has written `created`, just like an order whose write was slow. A move that it has beaten in a race is replaced by one that stays. Nothing new is stored or sent, so the rule needs no format level. A mover of 0.6.0 merely lets the collection begin at once.

Replicas are asked twice. Asking only in the queue would leave a node that dies a moment later without the markers, and its return would need an operator.

What stays of the old ways: an older copy still gets the markers, since its order can surface after the queue, and since 0.6.0 may have begun the collection.

## What else it ended

- `neverErased` flipped, because a status inferred it from orders that could still surface. It now goes by what a mover has written on the collection's board. Only a pruned move without such a word counts as never erased.
- A collection just after an expiry ended as `neverErased` (3844). That copy now hands over before the baseline.
- `atLeast` got 503 for good where a loss and a collection leave no way to tell (3596). It now gets `410 version-forgotten`, so clients stop.

## Wrong guesses

- A copy that only a retired site knew of was to be heard and left. Its purge then kept a folder, which a story showed. It is now purged while the collection is queued.
- The order below could be paused, and nobody can resume a superseded move. Its pause no longer counts.

## The cost

A request pays nothing, and a plain move nothing (argued). A collection waits for the earlier `retain`, 24 hours by default, unless an operator expires it. It waits for a dead node until that is replaced, and for any group without a quorum. Leaving the queue takes one exchange of the table's facts, a call to a quorum of every group, and one to each replica that has had the table (argued, not measured).

The simulator passed 90 seeds in which every run collects, with 208 erasures. Without either half of the rule, a story breaks a promise.
