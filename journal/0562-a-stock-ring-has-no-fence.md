# A stock ring has no fence

**How it showed.** In `stock-ring-has-no-fence`, two sides on stock Cassandra retired each other, and after the healing each heard the other's notice and stopped for good.
In `stock-ring-cannot-retire-a-site`, Cassandra refused the `ALTER KEYSPACE`, and the site stayed `retiring` for ever.

**Cause.** Only Decant's own nodes heed a marker, but a mover reported FENCED on any ring where its statements had run.

**Fix.** On a ring of Decant's nodes, FENCED rests on the nodes' own answers. A ring without a bulk port counts as fenced only if it has no node of those sites, and no keyspace of Decant's is shared with them.
Until then the order is refused with `409 ring-has-no-fence`, which says what to do and what is left. Each site's mover checks the same before it writes FENCED.

A plain refusal was rejected. No table can leave a stock ring while a site is lost, so it would have left no way out.

**Test.** `stock-ring-has-no-fence` runs among the scripted cases.

**Cost.** A retirement on stock rings needs an operator's work first. That the traffic is blocked for good cannot be checked.
