# The weakened promises

A review compared 0.5.0's promises with earlier lists, and found 23 weakened and 13 stated in two ways. Each is true and stated again, or cannot be kept for the reason given.

## True again, or never broken

| id | promise | now |
| --- | --- | --- |
| W1 | Moves end two minutes after a healing | Stated, and the long `cut` and `lag` check it. No bound can include a copy of any size. The 500 machines took longer (K63), and that speed is still owed |
| W2 | The bounds for cuts, lags, dead nodes and overload | The guarantees have them again. A hung disk is held to a paused node's |
| W7, W28 | Only health checks take no token; no JMX port | [3001](3001-a-nodes-metrics-took-no-token.md). A node's own machine still needs neither TLS nor a token |
| W11 | A feed reports every key, and nothing for a copy | [2841](2841-an-unreadable-table-held-up-a-feed.md) and [2843](2843-a-new-site-repeated-acknowledged-changes.md), but see the log's cap below |
| W18 | Damage is found in three days a terabyte | [3003](3003-small-nodes-found-damage-late.md) |
| W19 | `doctor` fails a setting that breaks a promise | [3002](3002-the-doctor-called-every-cluster-healthy.md) |
| W23 | What can be recomputed is not waited for | Stated |
| W27 | A page's size, and a get's wait | Both held: a page *ends* at 2 MiB, and so has at most 7. The API now has the 30 s of large gets |
| W30 | Any age is safe to collect | A last copy is saved: [2630](2630-a-last-copy-was-taken-for-a-deleted-document.md), [2800](2800-a-last-copy-was-purged-unsaved.md) |
| W36 | Where a placement is added | The client's text was out of date |

## Narrowed to what no process can know

| id | promise | now |
| --- | --- | --- |
| W3, W4 | Two bad disks give no wrong answer and no second winner | [2543](2543-two-lost-disks-and-a-silent-replica.md), [2585](2585-lost-ballots-gave-a-second-winner.md), [2808](2808-evidence-of-old-disks-was-ignored.md), [2920](2920-a-switch-onto-old-disks.md). Old disks of which nobody has seen anything later remain |
| W5 | No write is lost from a disk, and no deletion undone | [2540](2540-a-half-clone-had-the-last-copy.md), 2800, [2921](2921-a-collected-deletion-came-back.md) |
| W14 | What an erasure covers | The stalled delete is fixed ([2628](2628-a-stalled-delete-outlived-an-erasure.md)). No call reaches a retired site or a copy of a disk |
| W16 | Sides that retire each other do no harm | [2629](2629-a-listed-group-had-no-record.md) |
| W22 | A site returns by itself in a cut; an old disk catches up | The two conflict, and the second wins. For a machine's memory see [2804](2804-a-restart-hid-a-resumed-machine.md) |

## Cannot be kept beside a stronger promise

| id | promise | why not |
| --- | --- | --- |
| W6, W24 | No call names an address to connect to | The contract's `PUT /v1/nodes` does just that. With TLS nothing is sent to a stranger |
| W8 | A revocation holds; names are unique | A cut-off site must serve, and cannot know of either. Ending one of two tokens at the healing would fail its requests. Both are listed, and `token revoke` asks for the id. A catalog that is lost everywhere is a new one |
| W9 | Only large batches are slowed in a backlog | An import in batches of 99 would outrun the link, and the sites would not converge. A token under 1,000 writes a second is not slowed |
| W10, W26 | A stop takes 20 s and fails no request | A request may begin on a kept connection in the last moment. Each gets its 20 s. One that crosses the close is lost in any HTTP/1.1 server |
| W11 | A feed lasts seven days | A log without a cap would let one idle feed fill the disks. It gets 410, and skips nothing |
| W15, W29 | A hold stops all compaction | Clients' writes would stop. The reference says so now |
| W17, W32 | Keyed calls are taken in a cut | [2929](2929-keys-in-a-cut.md) |
| W20 | An upgrade from Cassandra fails no command | For a time there are two catalogs, and the old servers cannot read the new one |
| W21 | One wrong clock does no harm | It does none. The 25 ms say what a right clock is, and [2711](2711-what-no-local-quorum-can-mend.md) why two must be |
| W31 | No move waits for one dead node | [2924](2924-erasures-that-waited-for-ever.md) |
| W33 | A dead node is replaced after 15 minutes | A rack without power would be copied whole. The changelog has the exception now |
| W34 | A write is safe to send again | Only with its reservation (2711). The reference says so now |
| W35 | A write is durable in the answering site | Not if the operator has chosen to store nothing there |

## Two admitted faults that break no promise

- **A retired site's export has no deletions.** It has all of that site's documents, so a deletion shows as an absence, as in any backup. A list of markers would be a new call.
- **Two stray quotes that make a well-formed file** are read as RFC 4180 says, once the file has shown that its writer quotes. [2701](2701-two-quotes-swallowed-rows.md) shows that the same bytes can be meant.
