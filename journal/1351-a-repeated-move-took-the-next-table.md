# A repeated move took the next table of its name

**How it showed.** An outside tester moved a table with an `Idempotency-Key`, deleted it, made it again, and repeated the request. The new table was moved.

**Cause.** The key's digest includes the table's incarnation, so the repeat was not recognised. `tableId` guards against that, but the command and the Java client look it up anew in each call.

**Fix.** Before a key orders a move, it is looked for in each earlier incarnation, and gets `409 table-deleted` if it was used there. The digest is unchanged, so earlier versions' orders are found too.

**Test.** The story `a-move-is-repeated-when-its-table-is-gone`, which fails on the old code.

**Cost.** A move with a key takes one more local read for each earlier table of its name.
