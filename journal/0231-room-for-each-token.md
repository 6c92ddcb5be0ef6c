# Room for each token, and a client that can see refusals

## Slow senders

**Problem.** A request takes its room before its body is read. So 40 connections of a reader's token that each announce a batch of 16 MB and then drip held all 32
places for scans and batches for a minute, and everyone else got `429`. `AccessCases` shows it on a6d72fd.

| option | |
| --- | --- |
| charge a body as it arrives | honest uploads then each hold a part and wait for one another; and 15.9 MB sent at once, then dripped, holds as much as before |
| cut off slow clients sooner | they connect again and are ahead in the one line; and a slow link is no fault |
| half the room at most for a token | two tokens fill it, and a deployment with one token loses half |
| **a token may hold twice what it leaves free** | chosen: the dynamic threshold of shared-memory switches. One rule in `Budget` covers places, bodies and unread answers |

One token alone gets what it got before, but for scans and batches, whose places now follow the heap: 16 of 256 MiB, where there were 32. Nothing else bounds what scans hold while
they read. A slow client also no longer counts as slow storage, which shrank the room of all.

**What stands.** A few tokens together can still fill a server, and a token's clients can shut each other out.

## The overload that showed no 429s

The load generator opened at most 2,048 connections to a server. That is just the server's room for calls on documents, so the excess waited in the generator, where no server could refuse it.
A server refuses at once only the 3,073rd.

4,096 connections to each of the long form's eight servers are more than the 20,000 files that a process may open on the machine at hand. So the first server gets 4,096 and the others keep 2,048.
The long form now also fails if it sees no `429`. Its rates, times, seed and other limits are as they were.

One server and one node on a busy machine, offered 25,000 requests a second for 12 s, one run each:

| connections | requests | `429` | failed in the generator |
| --- | --- | --- | --- |
| 2,048 | 294,651 | 0 | 162,267 |
| 4,096 | 344,068 | 9,792 | 225,564 |

So refusals can now be seen, though most of the excess still waits in the generator. With the node paused for 3 s instead, both saw them (1,695 and 1,598), probably since slow storage shrinks the room
below 2,048; that would explain why earlier runs differed. The short form's 5 s built too small a backlog to meet one. The long form has not been run with this change.

## Mixed sizes in the fault scenarios

A table of mixed sizes among the scenario's own would have thinned their traffic and shifted their random numbers. So it has its own clients (10 requests a second), operator and record.
In hash order three quarters of its documents have 2 or 40 bytes, the next three sixteenths up to 64 KiB, and the last sixteenth up to 1 MiB, half of those exactly. `{}` has no room for the id that the
checker needs, so only the first put of a key may store it.
