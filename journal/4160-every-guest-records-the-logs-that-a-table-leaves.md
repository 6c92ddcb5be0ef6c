# Every guest records the logs that a table leaves

**The problem.** A fill logs no old row. So a feed that has not read a group's log by the time a table leaves it depends on that log. A guest of several sites kept no record of how far the log reached, and its feed said `caughtUp` after all remaining hosts had lost their disks ([3890](3890-a-guests-feed-passed-over-a-lost-log.md)). `GuestFeedsTest` showed it.

| option | misses changes | needless 410 | cost at `mirroring` |
| --- | --- | --- | --- |
| Record only if one site holds the group, as before | Yes | No | One round of calls to each source group |
| Record what every host has | If the host that lags loses its disks, and the other is retired | No | Three rounds to each host |
| Wait until every host has the record | No | No | The same, and a lag between two other sites stalls the move sooner |
| **Record what the guest's own host has** | No | If that host is retired while the next one lacks entries | Three rounds to one host |

Only the first and the last were built. The costs are counted from the code, and requests pay nothing.

**The choice** is the last, as it has one rule for a site's own groups and for all of a guest's. A 410 costs a consumer a scan, while a silent gap is a wrong answer. 3890 had rejected it for the needless 410, which was the wrong way round. The story in which that happens is now `itLearnsThatItsNextHostLacksPartOfTheLog`, and two new ones show that a feed outlasts a retirement or lost disks when the entries survive.

**The simulator's check.** `FeedExpiry` accepted any 410 after two lost disks of a group that a table had left. It now also knows the loss of a host, but accepts either only if a voting replica that the site uses really lacked the recorded entries. `FeedExpiryTest` pins both sides.
