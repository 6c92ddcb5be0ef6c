# Checks that can fail

**Problem.** A clean run means nothing until the same checks have been seen to fail. Each of the 29 safeguards must be caught when it is
removed, in `mvn verify`, on two cores, while `core/` keeps changing.

| option | for | against |
| --- | --- | --- |
| one known seed for each rule | instant | any change to `core/` or the simulator deals every seed anew |
| a range of seeds for each rule | needs no thought about why the rule is there | each rule is a new class loader and a cold JVM, and six rules were not caught in 400 seeds at all |
| **a story for each rule** (chosen) | all 29 and their stories took 26 s on a busy machine. Each says in words what the rule is for | shows only the case that its writer thought of |

A story passes only if a promise's check fails without the rule. Stories were played with 25 seeds each, and those whose outcome hung on timing were rewritten.

**What random seeds catch** is still worth knowing, as it measures the chance of finding a bug that nobody has thought of. Runs until the
third failure, or failures in 400, with the first weather:

| runs | rule removed |
| --- | --- |
| up to 25 | every-site-confirms, handshake, version-read, write-both, keep-deletion-markers, erase-at-last-counter, creation-confirms-copied, read-repair, sweep-every-site, read-both, sweep-doubts |
| 60 to 130 | check-lease-after, check-view-after, halve-pages, wall-clock-lease, deletion-outranks, keep-superseded-live, void-check, flush-at-gap, catalog-scan |
| 200 to 320 | purge-again, check-after-version-read |
| 2 in 400 | flush-after-lapse |
| none in 400 | stale-load, repeat-repair, look-again, replacement-rank, announce-any-change, index-before-order |

The weather had pauses, but no call that is slow while its process runs on and keeps its lease. With such calls, `stale-load` failed 3 times in
315 runs and `repeat-repair` twice in 400. The same change brought lighter traffic, and `check-after-version-read` then went unnoticed in 400.

Four rules are left to their stories:

- `look-again` needs a ghost promotion, a cancel, the ghost surfacing between a mover's load and its write, a write whose mirror is lost, and no read of that key afterwards, as a read would repair it. Runs that are given plenty of ghosts, cancels and pauses at once still missed it in 1,000 seeds. Its story caught nothing until it had those last two.
- `replacement-rank` shows only if the undone move is a table's last, as the outcome is checked at the end.
- `announce-any-change` shows only while an order rests. The calm resumes every order, and the next step's handshake hides it.
- `index-before-order` is about time, not safety: the scan of the catalog finds the order anyway. With twelve tables that takes seconds, and with 70,000 about half an hour, so its story slows the scan to that.
