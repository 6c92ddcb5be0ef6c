# Stricter checks, again

**Found by** a review (K81), and what [2961](2961-the-checkers-excused-too-much.md) had left.

| check | before | now |
| --- | --- | --- |
| The operator's `give-up` | Whenever a group with a dead node lacked a quorum | Not in a site where two seats of such a group have had no reboot, lost disk or removal. That stall fails the run |
| A needless file in `doubted/` | Excused on a removed node, and on one that had ever lost a disk | Excused only on a replica that has lost a disk, if a lost disk of its group had that very write, or on a removed node after a later copy's erasure, as in `a-removed-node-returns-after-an-erasure` |
| A request at an added site's server, in a run with only cuts and lag | Excused for as long as that server did not serve | For at most one look at the sites, and 2 s, after the site's first server. A conditional write that fails there must succeed at the server that answered its read |
| The rows that one step loads | Unchecked | Two pages of large rows, beside the two largest. What a scan passes does not count |

`LargestRowsTest` reaches the last bound, and failed once a change was allowed 200 pages. Seeds 1 to 400 broke none of these checks, though two failed by [3200](3200-a-mirror-that-nobody-owned.md) and [3320](3320-a-guests-lease-ended-as-it-was-taken.md).

**Not done.** `InvariantChecker.least` does not know that servers refuse a quorum which fails its proof. That makes it too strict, and not lax, so it stays until a seed shows such an alarm. `reservation-overtaken` is decided in `server/`, which is not simulated. `DocumentWritesTest` instead sends random reserved batches of puts and patches three times, with no rival, and none may be refused. It leaves out a batch's gets.
