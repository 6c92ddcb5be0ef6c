# Storms on a product that was broken on purpose (K78, K84)

**Found by** a review: no storm had been seen to fail on a wrong answer. Each break was made in a scratch clone.

| break | storm | verdict |
| --- | --- | --- |
| Gets and scans of tables take one replica's answer | bad disks, one minute | FAIL: 11 bursts not linearizable, 6 scans not whole, a list, an `atLeast` |
| Fills and carries leave out every deletion | kills, pauses and lags, two minutes | FAIL: a deleted document was back in both sites, and in two lists |
| Every page says `caughtUp` | kills, one minute | FAIL, 19 times, by the new rule alone: the last checks saw nothing |
| Every empty page says `caughtUp`, without making sure | bad disks, two minutes, twice | **ok both times**, also once consumers asked with `wait=0s` |

The last break is wrong only if the replica that is read lacks a write just then. The storms did not meet that moment, so only the simulator guards it.

## What CI now plays

Twenty-nine cases without a load, `torn-sectors`, `hanging-reads`, both "to the letter" (without a token's rates), and the short storms of bad disks, joins, power cuts and two releases. Each passed while four to eight clusters shared as many cores.

These passed, and stay by hand: `faults-amid-large-fills`, `collected-documents-stay-deleted`, `garbled-sectors` and `errors-then-power-loss` took 11 to 18 minutes. `write-errors` damages two disks at random. `all-calls-in-a-storm` can meet [3043](3043-a-give-up-expires-young-reservations.md).

`missed-purge-is-never-made-up` passed once, and was then UNSURE: two nodes kept 1.1 MB in the purged copy's groups, where it waits for under 1. It may count another table's files. It stays by hand.
