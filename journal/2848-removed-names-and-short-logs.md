# Removed names, and logs that end early

Both stay **open,** were found by a review, and have a test that is expected to fail. These are arguments, and nothing was built.

## 413 for a small document (K60, W13)

**During a cut no fix exists while rows have a limit.** East removes a name at time 2, and west may have set it at time 1. The API lets the later stay, and a name that east has not touched keeps west's value. So east must remember exactly which names it has removed, for as long as it has not heard west, and a cut-off site keeps serving.

**Between sites that agree one does.** A row could drop the removals that every site has, once all rounds from before then are finished, and say up to when. That needs a new kind of cell, which every node, server and backup must know before the first is written, and a barrier across sites inside a patch. A conditional put of the document clears the names today.

## 410 before seven days, and 503 for a removed ring (K46, W11)

In all three cases the log that named the changed keys is gone: it was cut at its cap, retired with its sites, or switched off.

| option | what it lacks |
| --- | --- |
| Keep what a feed has not read | One idle feed fills the disks, and it saves no retired log |
| Report all of the shard's keys | It repeats acknowledged changes, and misses collected deletions. The 410 asks the client for that very scan, and lets it know |
| At the cap, keep each key's last entry | This would do for the cap, with a log as large as the keys. Streams and carries rely on logs without gaps |

`AssumptionsTest` shows the cap, and `ChangeTest` the names.
