# The audit record missed actions

**How it showed.** `audit-misses-actions`, in four ways.

| what was missing | cause | fix |
| --- | --- | --- |
| restore ops | Only operators' routes were recorded, and a batch is anybody's | A batch with such ops is recorded first, with an entry for each table |
| the path of a call with a long host | The request line was cut at 1,024 characters | Path and query are kept whole, without the host. Runs of blanks in the body count as one |
| calls on a server whose clock is 15 days ahead | The list read only the weeks around its own clock | The partition `audit/weeks` names every week that was written |
| a deletion in a long cut, in its table's record | Only two weeks' partitions were settled between sites | `AuditLog.settle` also settles the tables that a week names, later weeks, and one earlier week in each round |

**Tests.** `AccessCases.restoreOpsAreOnRecordForEachTable`, `StrangersAndTokensTest.noPaddingPushesACallOutOfTheRecord`, `AuditLogTest`.

**Cost.** Each batch of a restore makes two more rounds of writes to the catalog, and an entry that is kept for a year. Each operator's call writes one more line.
Every 10 minutes one mover of each site makes a read between sites for each table on each page of three weeks. None of this was measured.
What a cut of over a week kept from a site may take nine hours to arrive.
