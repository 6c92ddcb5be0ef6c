# Erased rows of the catalog that came back

**Found by** an outside test, case `long-absence-takes-moves-back`. A node returned after over 30 minutes. A purged move then showed as `superseded` at
`consistent`, and the next one named the wrong source, until a mover pruned again.

**Cause.** The catalog forgot every erasure after 30 minutes, whether or not each replica had it. Reads then spread the returned replica's old rows.
The merge of facts is safe against that, but a status preferred those few facts to the archive's whole record.

**Fix.** The erasure of a range in a shared partition now stays for good. That is one row for each table that has been pruned, as a wider one replaces
those within it, and one for each dropped list of markers. Earlier releases have forgotten theirs already, so a past order is also looked up in the
archive, and a move whose old copy has expired names its source itself.

I did not build either of the other ways. To keep every erasure would leave a row for each order and each run of a process in partitions that are read
whole all the time. To forget one only when all replicas have it would not cover an old disk that is put back.

A review of every other erasure found two more bugs:

| rows | if they come back |
| --- | --- |
| open repairs | **A bug:** the repair ran again, and one that had `failed` became `done`. A mover now asks its state first |
| open erasures | **A bug:** a cancelled collecting move showed its erasure as pending again. Its board now says `undone` for good |
| revoked tokens | the packed line, which every site has first, still revokes them |
| the directory, open orders | they only say where to look, and the facts decide |
| unfinished batches, requests for repairs | their lasting state says that they have ended, and they are erased again |
| a feed's positions, a repair's reading, a trimmed log | they go by an id or number that is never used again |
| unspread answers | they are spread again |
| runs of servers and movers | they count as a process that has just died, which costs one lease |
| pulses | they end after 10 minutes, before their erasure does |

Nothing erases the rows of nodes or groups. The lines without a bug rest on reading, not on tests.

**Cost.** The rows above, one more read to look up a move that is not the latest order, and one for each repair. A cancelled collecting move leaves the list
only when every site answers. One that an earlier release closed has no `undone`, so if its row comes back it shows as pending until a mover has attended to it.

**Tests.** The four of `ErasedRowsTest`, each of which failed before, and the case.
