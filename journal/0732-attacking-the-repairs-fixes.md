# Attacking the repair's fixes

A reviewer who wrote none of it went through 0580 to 0589.

## What broke

- A whole site whose clocks are ahead still claimed too much. Fixed in [0731](0731-a-whole-sites-clocks-claimed-writes-that-were-still-to-come.md).
- A push took two answers for a quorum however far apart they came. Fixed in [0730](0730-late-answers-passed-for-a-quorum-of-another-site.md).

## What held

- **A dead site.** Four sites in the simulator, four seeds each: one ring dead, two dead, a site cut off with its movers, 6,000 stranded keys, movers that restart, and a replaced node. The two sites that had been apart had each other's writes within a minute.
- **Purges that are made up.** A note names a storage, and is written only at that storage's second purge. `MissedPurgeTest.aPurgeThatIsMadeUpSparesTheNextTableOfThatName` shows that a new table of the same name keeps its row.
  A node's sample ends early only once it has found rows, so its "none" covers the whole range.
- **Shared readings**, by reading only. Two movers that give one request different readings both make their ids after it was asked for, and a checkpoint's key has its storage.
- **A kill after a flush**, by reading only. A file stays uncovered until its rows are listed, so a second kill loses nothing.
- **The bound on hints**, by reading only.

## What is open

Each has a test that is expected to fail.

| what | test |
| --- | --- |
| Clocks that are ahead in every site make the agreement ahead | `AgreementTest.clocksThatAreAheadInEverySiteClaimNoWriteThatIsStillToCome` |
| While a site is dead, the others do not get each other's writes that no log lists any more. They do once it is back | `AgreementTest.aDeadSiteDoesNotKeepTheOthersApartWhereNoLogListsTheWrite` |
| An old disk that returns after every replica had said no keeps a purged copy. No read reaches it | `MissedPurgeTest.anOldDiskThatReturnsAfterEveryReplicaSaidNoLosesTheRowsToo` |

By reading, the second has a sibling. A mover that starts after the logs have dropped the common cursor follows each site by itself only once a push has failed, and so only after the next write to that placement.

## The tests that were changed

| change | verdict |
| --- | --- |
| The simulator's replaced node gets the row of a read that is under way | Right. A real node pulls only after that read has ended or must fail. No other replica gains anything, and the row comes as a file, which no round pushes |
| `aKillBetweenAFileAndItsNoticeLosesNothing` expects a local write | Stricter: more readers follow those than follow files |
| `a-void-cancel-and-a-later-move` awaits its event before the answer | As strict. It demands the same event and answer, and `await event` sees only events that come after it |
| `a-mirror-is-emptied-after-its-fill` waits 70 s | Sharper for its rule, but it no longer played a move that overtakes the repair. `a-mirror-of-a-fresh-write-is-emptied` now plays that, with the old wait and the same answers |
| The heartbeat's golden bytes, with no new version | Right: the time is in a field that older movers pass over |
| `theRepairAfterACutBeginsWithNoBurst` | New, and as blunt as 0589 says. Its bound is what the rows are charged, so a busy machine cannot fail it |
| The two scripted cases | Unchanged from those that first showed the bugs |
