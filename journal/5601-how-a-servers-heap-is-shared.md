# How a server's heap is shared

**Problem.** Journal 5600: what requests held was bounded room by room, partly not in bytes, and a heap that was a third free could still refuse an array.

**The rooms now.** One token gets two thirds of the first three.

| what | all tokens together | at 256 MiB | at 192 MiB |
| --- | --- | --- | --- |
| bodies | 3/16 of the heap | 48 | 36 |
| work with storage | 1/4 | 64 | 48 |
| rows that wait to be shown | 1/8 | 32 | 24 |
| one silent node's calls | 1/8, and at least 32 MiB | 32 | 32 |
| large gets on their way, or waiting for a second copy | | 24 | 24 |
| sum | | 200 | 164 |

Work counts 4 MiB for a scan's page, 8 for a feed's, and seven times a write's bytes: the row, and a call for each of three replicas in two copies. The pages' figures are estimates. A scan of documents just under 1 MiB can hold 6 MiB if both copies keep it waiting. Answers are not in the table, as they leave the heap when the socket is given them.

**Options.**

- *One budget for everything, taken when a request arrives.* A put of 1 MB would hold 8 MB while its client is still sending, so a few slow links would stop all large writes. Taking twice from one budget can deadlock. So bodies and work are two rooms, always taken in that order, and work never waits for a client.
- *Counting a batch once, for its largest round.* It would keep that room while it is paced or its client reads. So each round takes its own, and later rounds go before the token's new requests.
- *Keeping bodies in small pieces.* That helps only the largest array. Documents of 1 MiB would still take two regions each.
- *Larger regions.* Chosen. With three tokens, 48 more writers, documents of 1,048,500 bytes, a move, a paused node and 192 MiB, the new rooms alone were not enough: with regions of 1 MiB the server ended after 20 s, with about 105 MiB alive. With 4 MiB it lived, with at most 142 MiB in use after a full collection, though it spent half of its time collecting.

A token's reads and its writes have separate lines and shares of the room for work, so that scans which wait for a dead ring hold up no write. That came after the measurements here.

A room that serves whatever fits lets small takes keep a large one out for good. So once a token that holds nothing has waited a second, tokens that hold something take no more.

**Cost.** The collector now copies documents. The case's load with 48 more writers, without a move, on three busy cores, one run each:

| | before | after |
| --- | --- | --- |
| gets, puts, scans and feeds' pages that passed | 8,453, 96, 59, 146 | 10,629, 176, 81, 105 |
| batches of 15 MB that passed within the client's 15 s | 0 of 18 | 2 of 19 |
| the collector's pauses | 5.7 s | 8.5 s |
| most in use after a full collection | 119 MiB | 76 MiB |
| the server | ended after 30 s | lived through 36 s |

At 256 MiB one token runs 10 scans at once, and not 16, and has 6 MiB of large writes under way. Requests of up to 8 KiB take no new room.
