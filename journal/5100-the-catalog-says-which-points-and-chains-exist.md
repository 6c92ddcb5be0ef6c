# The catalog says which points and chains exist

## The problem

Outside tests of 0.7.0 showed eleven ways in which a backup took or deleted the wrong thing ([5101](5101-a-time-meant-a-strangers-point.md) to [5107](5107-a-refused-pruning-was-never-told.md)). All came from one choice: the bucket's listing said which points there were, and whatever no listed point named was deleted. But other clusters, copies and retired sites write into the same folder, and a listing can be short.

## The options

Only the last was built.

| | why not |
| --- | --- |
| The site in each name, and a folder of chains for each site | A copy has the same cluster and site. A short listing still deletes |
| Delete no chain with a young object | It guesses how long a point takes, and delays erasures |
| Each chain's record has its last use, so that a pruning reads no manifest | A point that marks a chain and then fails hides the use before it. It also needs a write for each table and point, and a conversion of all old points |
| Delete only what an outlived point names | The chains of runs that died would stay for good, with their erased documents |
| **Record each chain before its first put, and let the manifests of the catalog's points say which are needed** | |

## The rules

- Only a recorded chain is deleted. Those of earlier releases are recorded when a pruning reads a point that names them, so the upgrade needs no step.
- A listing only adds to what stays: an unknown point within `keep` keeps the chains that it names.
- The records, the jobs and the schedule are read from every site, and the last two again before each 128 deletions.
- A chain is marked as given up before that look, and a point reads the marks after it has opened. So no point goes on with a chain that is being deleted, however late a deletion lands.
- An emptied chain is listed again at each pruning for an hour, for puts that land late.

## What it costs

- No pruning while a site is cut off, and two reads of every site for each 128 objects.
- A row in the catalog for each chain.
- A kept point whose manifest cannot be read keeps all chains until it has outlived `keep`. That is told.
- What a retired site or a copy wrote, and what the catalog has lost with its disks, stays until an operator deletes it. That is told too.

## What stays impossible

A point that only a copy knows loses the chains that it shares with the original, once it has outlived the original's `keep`. So does one that every catalog has forgotten.
