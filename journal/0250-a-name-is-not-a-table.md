# A name is not a table

**Problem.** An attack on a local cluster showed that a `table delete` that waited in a paused server purged the next table of that name. An export went on in the next table,
and exited 0 with 6,000 of 20,000 documents. Of two deleted tables with one name only the later could be exported. The protocol kept lives apart; nothing above it could name one.

| option for the id | |
| --- | --- |
| the creation order's id | Two sites that create one name at once make one table, with two creations. The id would change as they hear of each other, and the order is pruned after the first move |
| the primary's storage id | Changes with every move, and a cursor must outlive those |
| **the life's number, after a hash of the name** | Every fact's rank has it already, so nothing new is stored. The hash refuses an id given with the wrong name |

Its weakness: two clusters give their first table `reviews` the same id. A restore therefore knows its table by a storage id (0252).

We then went through every command that can arrive late.

| command | before | now |
| --- | --- | --- |
| delete, move, document write, import | hit the next table | take the id; the CLI, the console and plans always send it |
| a plan's line | moved whichever table had the name when its turn came | bound to a table when the plan is applied |
| create | brought a deleted table back, empty | its `Idempotency-Key` is kept with the order. A create that only found the table there keeps none, so a late copy of that one still can |
| cancel | **cancelled the next move** from the same storage. Found by reading, not by the attack | `409` if a later order has gone back to that storage. This needs no key, so it guards other people's clients too. The price: after a rollback is itself rolled back, the first move cannot be cancelled again |
| pause, resume | may land out of order | left so: they touch one move, and only its timing |

A repeated delete gets `404`, not `202`: it may ask for another `retain`, which a `202` would silently ignore. The Java client takes a `404` after an unanswered try as done.

**In the simulator,** operators export every retained table of a name in the seconds after a deletion, and each page is held to what that table had acknowledged. Seeds 1 to 500 read
5,850 such pages, with no failure. With the check for expiry taken out of the export, seed 13 returned an empty page of a purged table, and was caught.

**Of no class.** Jackson keeps field names in a shared hash table, and throws once a chain grows long. 4,096 names spelled from `Ab` and `BA` broke the client. Every parser that meets
a client's names now does without that table; the cost was not measured. `import --key` had a parser of its own, with Jackson's default limits too, and now uses the client's.
