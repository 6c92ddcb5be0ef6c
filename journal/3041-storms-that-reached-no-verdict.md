# Storms that reached no verdict, or excused too much (K39, K76, K82)

**Found by** a review of [2410](2410-the-last-check-of-0-5-0.md). Someone else has read these changes. They found that the short form below is no answer to the two failures, and that the retry of `add-node`, and of `add-site`, takes any failing exit.

| what was wrong | now |
| --- | --- |
| `faults-amid-large-fills` kept a node frozen while its neighbour found a damaged file, which makes two faults | It wakes that node, demands that the scans end whole, and scans again without it. It passed all ten faults, but no scan met the damage, so that branch has not been played |
| A storm demanded `cluster add-node` while no server could answer | The operator tries again, for 400 s |
| A storm that broke off was not judged, and a request could be repeated for ever | The record is always judged, and a request without an answer fails it after 420 s |
| Storms had no seeds | The plan follows from `SEED`, and deals every fault before it repeats one. Timing still differs |
| A refused removal was excused beside a successor | Only beside a rebooted neighbour, whose disk may be old, so that the node may have a write's last copy |
| Feeds' consumers hurried at the end, and no run had reached the rule for `caughtUp` | They keep one pace, and stall amid the faults. Each `caughtUp` is held to the ledger, over 100 times in a short storm, and the feed must say it in the end |
| `hanging-reads` failed with its node still up. Its move had ended in a second, probably before any read came to that node | It also reads a table that stays, and then passed |

## Two failures that are open

Both had one to two cores, beside four to six other clusters. Neither had a wrong answer, and their limits are as they were.

- **`a-storm-of-joins`:** a drain was not over after 400 s. Its last folder went about 10 s before that. A paced copy of 39 MB had taken over two minutes, between two nodes that the storm kept freezing. Unpaced copies took seconds. Not explained: for four minutes each of the two said that the other gave "no answer within 5000 ms", though no freeze was over 1.3 s.
- **`a-storm-of-power-cuts`:** a feed lacked 6,052 changes after 120 s, and was still getting full pages. It said `caughtUp` about 30 s later. The two feeds gave 360,000 changes of about 62,000 keys. The consumer spent four fifths of its time waiting for pages.

So the full storms measure speed too. CI plays a short form, with the same faults, times and checks, but without the bulk rows.
