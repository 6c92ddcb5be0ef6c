# A repeated deletion

**How it showed.** Case `delete-ignores-idempotency-key`. `DELETE /v1/tables/T` took an `Idempotency-Key` and ignored it. A repeat deleted the next table of that name, and with `retain=0s` its documents were gone.

**The cause.** The route never passed the key on.

**The fix.** A deletion keeps a digest of its key, as a creation does, and is filed under it for 90 days. A repeat gets `202` and changes nothing. With another `retain` or `id` it gets `409`.

**The test.** The story `a-deletion-is-repeated`, also after the facts are pruned and in another site.

**The cost.** A deletion with a key reads one more row.
