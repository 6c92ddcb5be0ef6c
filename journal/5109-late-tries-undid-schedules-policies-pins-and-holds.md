# Late tries undid schedules, policies, pins and holds

**Found by** an outside test. A proxy held each command's first try until after the next command. A `keep` of 12 s came back and deleted a point, a new schedule ended, a deleted policy returned, a pin was lifted, and a held level was released.

**Cause.** Each try was stamped when it arrived, so the last to arrive won.

**Fix.** The client first asks for a generation, and sends it with every try: see `Generations`.

| the options | |
| --- | --- |
| An idempotency key | It needs a record of each call for good, and does not stop a first try that has no retry |
| Compare with the row's stamp, and write by the clock | A try that stalls between its read and its write still wins |
| Count the changes | Of two commands on either side of a cut, the side with more changes would win, and not the later |
| **The generation is the row's stamp or the clock, whichever is greater, and every try writes just above it** | Built. All tries write one row, which any later command outranks |

It travels in a header, since a server of 0.7.0 refuses unknown parameters, and the level's hold is needed just while such servers run. The rows are as before, so it needs no format level.

Of the other calls that 0.7.0 added, a home can be given only once, restores and reverts have keys, and a late try of a point or a check makes one more. Pins now also send their table's id. The limits and the hold of background work are older, and still lack a generation: a late try there changes only a pace.

**Cost.** One more request for each change, which asks every site. Setting a policy as it already is writes nothing, so that its timer runs on, and so does not outrank an earlier command that never got an answer.

**Tests.** `LateTriesTest` and `DecantClientTest.everyTryOfAChangeOfASetting…` fail without it. `OperationCases.aLateTryOfAChangeOfASettingIsRefused` has the calls.
