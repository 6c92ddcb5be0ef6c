# The stock recipe skipped a newer keyspace

**How it showed.** An outside tester of the recipes of 1110 found it, in the case `stock-recipe-skips-a-newer-keyspace`. A stock node's old disk was from before a `placement add`, and its start took over a minute. The repair succeeded without that keyspace, and 20 of 20 documents were then 404, in 2 of 2 runs.

**Cause.** A node that has not joined does not wait for the schema, and `nodetool repair` takes the keyspaces from its old one.

**Fix.** The recipe waits until the node has its peers' schema. The tester's control, which waits for the keyspace, read all 20. No test in the project covers that step.

**Cost.** The recipe can take a minute longer.

The same tester saw three small things, since fixed in [1232](1232-a-refused-render-changed-the-secrets.md), [1233](1233-a-spoiled-answer-passed-for-no-change.md) and [1234](1234-an-odd-host-in-a-target.md):

- A render that is refused has already changed `secrets/`. With `firstToken: true` it has taken the mark of a revocation away.
- An import can still exit with 3 after it has stored a batch, if a proxy spoils that batch's answer and another is refused.
- `GET http://h\/v1/…` is served as `/v1/…`.
