# A revert claims its table in every site

## The problem

A revert looked only at its own site. It missed what the others had acknowledged before ([5201](5201-a-revert-missed-writes-on-their-way.md)), erased what they wrote after ([5202](5202-a-revert-overruled-other-sites.md)), and two reverts could mix their points.

## The options

Only the last was built.

| | why not |
| --- | --- |
| Answer the call only once every site has the mark | A patch keeps the version that it found, so the revert's deletion hides one that crosses it, whatever its timestamp |
| Run the revert's rounds at the table's home | Every site takes patches, and a table may have no home |
| Other sites turn patches into puts meanwhile | Two sites' patches of one document would then erase each other |
| Claim the table at once | A revert that cannot read its bucket, or reach one site, would stop patches in all the others |
| **Check the point, give every site the job, and only then claim. The others refuse patches and conditions between two barriers** | |

## The rules

`TableReverter` has the steps, and `TableReverts` the facts.

- The answer comes 200 ms after the mark was chosen, so that a site which has heard nothing yet still stamps above it.
- A site finds the claim by the job. So every site gets the job before the claim is made, and the end before the job is closed.
- A stop is a fact, which each round looks at after its promise. A mover that wakes late writes nothing.
- Of two rivals the later wins, unless the earlier has begun to write. A first draft compared a revert's mark with the time of the other's end. One wrong clock could then have failed every revert for days, so a job now holds how many reverts had written before it.

## A wrong guess

A run watched only for a stop. In one of twelve seeds another mover had finished the revert and died before its outcome, and the first waited for good for a view that it could no longer get. It now watches for the end too.

## What it costs

- A revert needs every site, and format level 7.
- The other sites answer 503 to the table's patches and conditions from the claim to the end. A cut prolongs that, also after a cancel, if the revert has written.
- Each other site scans its ballots once, and there are two barriers.
- Four facts and one for each other site, which stay as long as the table.

## What stays impossible

A site whose clocks are behind can stamp a write below the mark until it has heard of the revert, which then undoes it. So it is with a put that was reserved before the call, and lands in that time on a key that a later write had changed.
