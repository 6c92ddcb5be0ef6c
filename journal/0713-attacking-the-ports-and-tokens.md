# Attacking the ports and tokens

A reviewer who wrote none of 0620 to 0628 read them, and attacked a cluster with TLS and one node, from the address of its own clients. The machine was busy, so all times are long.

## What broke

- Broken CQL logins used up a node's room for requests for good: [0710](0710-broken-logins-used-up-a-nodes-room.md).
- A burst of rightful clients was turned away: [0711](0711-a-burst-of-clients-was-turned-away.md).
- A first token that had been replaced by hand came back: [0712](0712-a-replaced-first-token-came-back.md).

## What held

| attack | what was seen |
| --- | --- |
| a password that claims 2 GiB; errors with texts of their own inside good frames | the node lived, and kept nothing |
| 7,594 random logins from as many addresses, each ended by a reset | nothing left in flight, and 3 KB of log |
| floods of TLS hellos on a node's three ports | no PUT failed, and the slowest took 142 ms |
| on the HTTP port: hellos, unread pages, unknown tokens, large heads and chunks of one byte, on up to 1,500 connections | no PUT failed, and no log. One on a new connection took up to 10 s, and one on an old one 1.8 s |
| 3,000 requests in one pipeline | all answered |
| the catalog paused for 3 s, under 100 PUTs with a new token and 200 with unknown ones | 100 times 200, and 200 times 401 |
| repeated fields, fractions and trailing text in a body; a body on a DELETE | 400 |
| the short scenario `new-credentials` | passed, with 484 moves and no failed request |

A PUT still ignores `Range`, an unknown `Expect` and a `charset`, as HTTP and JSON allow. The audit record and the packing of revocations were only read, and nothing was found.

## What is open

- **The CPU that strangers' handshakes take of a node has no bound**: 1.2 to 2.2 cores in these floods. Two designs were weighed, and neither was built. To refuse an address after many failures would let a flood
  shut out the servers that share it. To compute a few handshakes at a time would slow a mover's burst of connections, which wait only 2 s, and would not reach Cassandra's two ports.
  `WireTest.onlyAFewStrangersHandshakesAreComputedAtOnce` is expected to fail.
- **A first token that was taken out only on the hosts returns** with the files of the next render, unless the topology says `firstToken: false`. A render cannot know of it. Only a revocation in the catalog could,
  and the first token is meant to work while the catalog does not. `FirstTokenTest.takingItOutOnlyOnTheHostsRevokesItToo` is expected to fail.

## The tests

0620 to 0628 changed and replaced no test: they only added some. None of those asserts a short time.
