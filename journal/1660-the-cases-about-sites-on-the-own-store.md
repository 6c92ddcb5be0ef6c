# 1660. The cases about sites, moves and the catalog, on the own store

## The problem

The scripted cases record every bug that a real cluster has shown. None had been played on the own store, and many reached into Cassandra: its hints, pulse files, schema and log lines.
There are two sets: 75 outside cases, which know only the API and the commands and were played unchanged, and the project's own.

## What they found

| found by | the fault | the fix |
| --- | --- | --- |
| `founding-twice` | A killed node with an intact disk voted at once, but was not ready for as long as the catalog had no quorum. Whoever starts nodes in turn then waits for ever | Its note says whether it has ever read the whole list of its groups. If so, it is ready 5 s after its start without the catalog (32a64760, `StoreWorldTest`) |
| Reading the runbook | `retired: [SITE]` in a topology used to shut that site out. It now only took the site from the seeds, so a catalog that went back to before the retirement took the retired site's rows | Render writes the list into each configuration. It is never passed on as a fence, since a fence is for good and a typing mistake should not be (bbc9425e, `old-catalog-hears-a-retired-site`) |
| A case with nodes' clocks 400 days ahead for 12 s | A replica forgot a row at first sight of its end, so a valid token was gone from that site for good | See below (48fe5434, `EndedRowsTest`) |
| `tokens-run-out-for-good` | Each of 256 issues at once read all tokens from every replica. The node said that it was overloaded, and 43 calls failed | At most four such reads run, and other callers share the next (4b28144b, `TokensTest`) |

**Rows that end.** The first idea was to keep every ended row for two days. But an ended checkpoint or timer then outranks the next one, whose stamp begins anew, and the notifications, which last 10 s, would be passed over at each read.
So a read of a partition whose rows all end still forgets them at once: they can be made again. Elsewhere a value is hidden by the clock, and forgotten once the clock has shown it ended for two days of one run.
A node that never runs for two days leaves expired tokens on its disk. A fast clock can still end an erasure early, which the port has always allowed.

## Old tests and their successors

A case that is not listed is unchanged. In the others, "reboot" is now `cluster start --rebooted`, and "has caught up" is `/readyz`.

| old test | successor | what differs |
| --- | --- | --- |
| `catch-up-waits-for-retired-site`, `no-new-placement-after-retirement`, `old-ring-hears-a-retired-site`; by hand `a-cancel-frees-a-full-ring`, `an-old-target-is-promoted`, `replaced-ring-hears-a-retired-site` | the same | Only those two things |
| `old-disk-hears-a-retired-site` | the same | It waits 40 s, not 20, for the link to drop its notices, and so has lost its excuse for `UNSURE` |
| `emptied-node-hears-a-retired-site` | the same | It starts a mover once the node is back. **It first ended with "reads fail":** only a mover opens a shard that all of a site's replicas have lost. Rows that had crossed would still show |
| `founding-twice` | the same | No flag founds anything, so `decant init` is run again and again beside the emptied node |
| `pull-outlasts-a-retirement` | the same | A pull is no longer all or nothing. So no document may reach the node's logs after the retirement, and it may serve no more than it had then |
| `ring-loses-all-disks` | the same | `repair reopen` takes the place of `init`, and until then the tables must refuse clients |
| `woken-mover-undoes-a-retirement` | the same | A paused node holds the fence open for a lease, so the mover is sure to be stopped halfway |
| `a-fence-splits-the-other-side` (outside) | the same, in the project | As the last |
| `stock-ring-has-no-fence` | `two-sides-retire-each-other` | Stock rings are gone. This is its control, and a refusal no longer passes |
| `rebooted-builder-blocks-a-retirement` | `rebooted-node-blocks-a-retirement` | Builders are gone. The node is a ring's only one in its site. CI now plays it |
| `rebooted-retired-site-is-saved` | `retired-site-told-to-go-on` | The word is a command, not a file |
| `told-to-go-on-beside-a-dead-site` | `emptied-node-told-to-go-on` | The same |
| by hand `a-write-outlives-its-sites-disks` | the same | A purge no longer waits for the dead holder. So the documents must be back within 60 s of its return, and not at the end of the purge |
| by hand `one-replica-loads-from-one-that-dies` | `a-mirrors-one-replica-has-the-last-copy` | Neighbours now take a lone row within moments, so a fill cannot be made to meet one. A stream puts it on the mirror's one replica instead, which is down through the cancel and its purge |
| by hand `an-old-disk-keeps-its-fill-marks` | the same | A fill needs every site's source, so both are put back. There are no fill marks, and so no control |
| by hand `repair-after-retirement-skips-one-replica`, `move-overtakes-the-retirement-repair` | the same | The catalog has its own ring, since a node without a catalog takes no rows from other sites |
| by hand `outage-still-hides-a-setback`, `stand-ins-and-clocks` | the same | The nodes' clocks are set too, or the time never goes ahead. The second has no stock ring, and no hints to drop |
| `LargeRowCases` | by hand `large-rows-after-small-ones` | Through the API. The refusal of too large a CQL statement is dropped |
| `lost-deletion-hides-retained-table` (outside) | the same, by hand | Streams keep the order of facts. In the story `a-deletion-is-lost-with-its-site` the deletion never crosses |
| `move-after-a-lost-site-drops-its-writes` (outside) | the same, by hand | Streams keep that order too. `replicatedUpTo` now stands still while a catalog is down, so the case looks for the writes on the other site's disk |
| `missed-purge-is-never-made-up` (outside) | the same, by hand | The neighbours' disks are small, so their logs reach the cap. The case checks that they did |
| `paused-batch-runs-on-in-other-sites` (outside) | the same, by hand | Likewise, for the catalog's log |
| `purged-table-comes-back-as-retained` (outside) | the same, by hand | All clocks go forward by an hour, in place of a short grace. The story `a-catalog-node-returns-with-a-purged-table` is its twin |
| `nobody-finishes-a-lost-sites-copy` (outside) | the stories `a-second-move-crosses-without-the-first-promotion` and `a-lost-sites-copy-is-finished-by-the-others` | They run on the real nodes' code |
| `long-repair-fails-at-a-short-cut` (outside) | `RequestedRepairTest.itOutlastsShortCutsWhileABacklogShrinks` | A repair reads no table, so a backlog makes it long |

## Can they fail?

On a build whose nodes heed no fence, all five cases about what a retired site can still send said `FAIL`. Four found its writes or its deletion in the remaining site.
`pull-outlasts-a-retirement` failed sooner, as the node went on waiting for the retired site, so its check of late rows has not been seen to fail. That was before it counted documents in place of bytes.

## Verdicts

Up to seven cases ran at once on five cores, while other work kept the machine's load between 170 and 400.

| cases | commits | verdict |
| --- | --- | --- |
| The 75 outside cases | 3cafaf5e to 48fe5434 | 73 ok. `founding-twice` and `tokens-run-out-for-good` were `UNSURE`, and ok after their fixes |
| The same, again | 13 on b082e9f2, 26 on b949c9f3, 36 on 6a5f56d4 | 74 ok. `power-loss` was `UNSURE`: see below |
| Six of the longest of those | `power-loss` on 29d2fbcf, the others on b868f8db | All ok |
| The project's 22 cases of this area that CI plays | 7b5da598, and again 29d2fbcf | All ok, both times |
| Its 23 that are played by hand | 29d2fbcf | All ok |

Three of those by hand were `UNSURE` when first played, for the reasons in the table above: the two about clocks, and `move-after-a-lost-site-drops-its-writes`.

**One failure has no proven cause.** In `power-loss` on b082e9f2, the first site's nodes had joined within half a minute of their start. A minute later the nodes of both sites began to miss the 5 s limit of calls, and a server had no lease for the rest of the case's 120 s.
No answer was wrong. The nodes' disks were two layers of loop devices on a disk that other tests were filling: the kernel's pressure figure for I/O was about 55% soon after, and taking the cluster down took nearly two minutes.
Nothing was changed for it. It was played again to sample the nodes' threads, on b949c9f3, and once more on 29d2fbcf. Both said ok, as had a run on 1866c3b3, which does not show that the disk was the cause.
