# Many tokens took all of a server's room (K53), and what stays of K28, K49, K52 and K54

**Found by** a review. Each token leaves some room, but a few in turn left none, and held it for a minute by sending no bodies. Freed room also went to the oldest line, again and again.

**Fix.** Lines take turns. If a token that holds nothing finds no room, a request that has waited for its client for a second is closed, of the token that holds most. A reserve was not built: it only raises the number of tokens that it takes.

**Cost.** On a full server a slow client's request can be cut. A large answer that finds no room still gets 429, and the room is made for its repeat.

**Tests.** `ResourceBudgetTest.aTokenWaitsForOneTurnOfEachOther`, and `StrangersAndTokensTest.tokensThatSendNoBodiesCannotKeepAllRoomFromAnother`.

## Not built

Each has a test that is expected to fail. The first two are new.

| bug | why |
| --- | --- |
| Two tokens of one name work after a cut | Ending one fails its client at the healing, which the guarantees and `TokenRunsTest` forbid. Renaming one would let a revocation by name miss it in silence. Refusing to issue in a cut would leave a site unable to replace a stolen token |
| A catalog that is put back everywhere revives a first token | Servers keep nothing, so nothing is left that knows of the revocation. With emptied disks the token got 503 in the simulator |
| A cut-off site admits a revoked token | It must serve, and cannot know |
| Two wrong clocks move a token's end | They look just like one wrong clock beside two right ones |
| A flood delays new connections of its own address | Under TLS nothing else tells them apart before the costly step |
| A request crosses a stopping server's close | [2261](2261-a-gate-for-compaction.md) |
