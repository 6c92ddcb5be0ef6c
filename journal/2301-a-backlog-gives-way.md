# 2301. A backlog gives way

## The problem

Behind another site's backlog, clients waited half a second on a full core ([2020](2020-a-saturated-server.md)). Storing pages in steps had not helped much: each loop still had pages to decode, look up and pass on, and got a fifteenth of the core.

## The choice

The follower slows the stream at its source. After each batch of a backlog it sets a timer, and sees how late that runs. While it is over 6 ms late and clients use the replica, it asks for 128 entries at a time, and rests before it grants more credit.
A slow disk makes no timer late, which was the objection to resting. Each key that a client uses earns four entries, and a rest lasts at most 250 ms, so a backlog of like traffic always ends.

Three nodes and a server shared one core, and served 250 requests a second. A cut then healed, with 200,000 documents behind it. Before that, the reads' median was 11 to 40 ms. These are one run each, on a busy machine.

| each line adds to the last | the reads' median in the next ten windows of 5 s, in ms |
| --- | --- |
| before | 483, 495, 389, 299, 323, 296, 296, 274, 219, 216 |
| small batches, and rests | 245, 464, 602, 720, 375, 45, 30, 25, 22, 20 |
| a probe before a long round trip earns more credit | 197, 411, 367, 348, 333, 379, 260, 223, 157, 35 |
| small batches for streams that only stand by, and rests between fetches | 163, 70, 40, 31, 21, 17, 120, 23, 11, and the run's end |
| the probe only after a round trip of 10 s, as shipped | 374, 132, 37, 26, 28, 15, 95, 16, 14, 10 |

**A wrong guess.** We took the first 25 s for the 48 pages of credit that a healed cut earns, as it looks like a lag. Mending that gained nothing by itself.
During a cut all three replicas follow the other site, two of them bare. A bare page names 20,000 rows, so those two seem to have fetched most of the backlog beside the stream.
The probe's first form also took credit from a stream that is only slow, which a test caught.

## What is left

The first pages after a heal are whole, and meet code that is not compiled yet, so clients still wait for about 10 s. The backlog takes longer: a node had written 210 MB after 49 s, against 460 after 48.
The sender is not paced by its own clients.
