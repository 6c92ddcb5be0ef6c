# The rush after a cut

**Problem.** A cut-off site serves on: through 10 minutes at 1,000 requests/s in each of two sites, none of 600,000 failed there, and each node piled up 110 to 190 MB
of hints. The trouble is the healing. On 12 machines near capacity, up to two thirds of all requests failed for at least 50 s after it (0082).

**Wrong guess.** That hints should replay as fast as they can, since the default is so slow that they never drain. We had set 20 MiB/s a peer. But a hint costs as
much as the write that it stands for, and replays every overwrite of a busy key. The urgent repair ran beside it, at a fixed 16 MiB/s for each mover, every byte read in every site.

| option | verdict |
| --- | --- |
| no hints between sites, repair alone (not built) | Every short hiccup would wait for a repair of the whole table |
| hints paced by the node's idle CPU (not built) | The sender decides, and the receiver is the one that suffers |
| the repair under the copy's throttle (not built) | It would share a rate with moves, and stop when an operator holds those |
| **hints at 512 KiB/s a core; the repair starts slowly and halves when clients' median doubles** | Hints take longer than the cut did, which nothing waits for |

An 80 s cut, 2,000 requests/s, six nodes each held to one core that others used too. One run each, so only the shape counts. Reads' median in ms, in the first site:

| | in the cut | 0-10 s after | 10-20 | 20-30 | 30-40 | 40-50 | 50-60 | refused with 429, both sites |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before | 10 | 90-357 | 1,352 | 515 | 705 | 341 | 46 | 8,551 after healing |
| after | 6-10 | 56-158 | 47 | 13 | 8 | 13 | 8 | 6,209 after healing, and 2,509 in the cut's last 50 s |

In the second run the other site was overloaded before the healing. Its nodes also still counted several cores, so their hints ran several times faster than
intended. **This has not been repeated on separate machines**, and a ring with no headroom will still refuse requests after a cut.

Two needless urgent repairs went too. One began whenever a paused node woke, though only a restart loses hints. By the code, the other could begin when the movers' poll of all sites
met a paused replica: it tried three coordinators, of which none had yet learnt to pass that replica over. Now it asks the first again.
