# Patched rows stalled a server

**Found by** an outside test: 100 reads of a document that shows as `{}` held up another token for 12 s.

**The cause.** Every read put the row's 120,000 removed names into three tree maps, on the server's loop. A patch did more. Nothing counted those rows, only the requests and answers.

**The fix.** `PatchedFields` keeps the names as the cell has them, and rendering and merging walk through them. Gets, batches, scans and feeds render over 32 KiB of patched rows on a thread beside the loop, and count them as answers meanwhile.
Rounds apply large patches on another, and `RoundRoom` lets a process's rounds hold 8 MiB of rows. One that finds no room lets go of its row, waits, and begins again.
A request that waits too long, and was never proposed, gets 429 and not 503. The answer to `POST /v1/feeds/F/changes` now counts as a `GET`'s does.

**The cost.** Two more threads in a server, and a second read for a round that had no room.

**Tests.** In the case that showed it, the other token's longest put now took 264 ms, and 299 ms with 60,000 live names. It is timed, so CI has `DocumentWritesTest` in its place, for the rounds.
