# Attacking the fixes for writes

A reviewer who wrote none of it read [0920](0920-a-restore-filled-a-rivals-table.md) to [0925](0925-backups-on-a-full-disk.md) and their code.

**What broke.**
- A server without native code did not start: [0930](0930-a-server-did-not-start-without-native-code.md).
- An end of TLS behind pipelined requests: [0931](0931-an-end-of-tls-behind-pipelined-requests.md).
- A batch's failed write could land above its later one: [0932](0932-a-batchs-failed-write-landed-above-a-later-op.md).
- `RestoreIT` ran `./decant` without `DECANT_BUILT`, which no pom sets. On a fresh checkout that starts a second build under the running one. It now sets it.

**What held, on two sites of real processes.**
- Salted rows. 3,000 documents, one of 1 MiB and one with odd spacing were restored, moved to another ring and back, repaired, exported, backed up and restored again. Both sites had the first table's texts and versions at each step.
  The same restore ops went to both sides of a cut, which gives each key two salts, and a move that was ordered in that cut ended with every document. Copies by CQL alone were only read: they pass a cell on as it is.
- Headers. What browsers, proxies and libraries add unasked was taken: `charset` as `utf8`, quoted, ISO-8859-1 or windows-1252, `Expect: 100-Continue`, `TE`, `Via`, `Forwarded`, and an offer of `h2c`.

**What stays.**
- A client that half-closes and then waits, as `nc -N` does. 555dafc answered none of 40 such requests, but stored all 20 puts. Now it stores none of them. The API promises nothing for a write without an answer,
  and a server cannot tell a half-close from a close, so this is the price of dropping a write that was given up. The API's page now says so.
- A row that was already on its way: [0933](0933-noting-a-version-before-its-row.md).
- The 400 for an `Idempotency-Key` on a repair. The API names that header for moves only, and forbids ignoring what a client asks for.

**The changed tests.**

| test | verdict |
| --- | --- |
| The two expected failures in `DocumentWritesTest` | Rightly replaced. The first sent a bare restore op, which is documented to replace lesser versions, and the second sealed rows as puts do. The new ones go through the real creation and the real restore, and assert |
| `CommandLineIT`'s restore, now `RestoreIT` | It had lost one combination: a restore of the greatest versions that is resumed after a move. That is back |
| `OpenApiTest`'s list | Stricter |
| The hang-up tests' signatures, and `TCP_NODELAY` | As strict |
