# Late answers passed for a quorum of another site

**How it showed.** By reading, as what [0541](0541-a-frozen-coordinator-counted-late-answers.md) left of X3. It has no case on real processes.

**Cause.** A push asks two replicas of each other site which rows they have, and took their answers however far apart they came.
A node that has lost its disk waits only 4 s before it pulls. So one replica could show a row, lose it and catch up, and the other get the row after that and show it too.
The row was then on one replica of that site, and behind the cursors.

**Fix.** The answers wait for the replicas' budgets, so refusing late ones would fail the repair under load. When a quorum took over 4 s, the push asks a quorum again, about the rows that the first showed (`RemoteReplicas.lacking`).
The second answers may be as late as they like. By the first, the row is on a replica that did not lose its disk, and one that loses its own after the second gets the row back from there.

**Test.** `RemoteReplicasTest.aRowThatTwoReplicasShowedFarApartIsNotTakenToBeOnBoth`, which fails without the second question.
The change log's 21 tests on real nodes passed in a build that asked again two times in three.

**Cost.** One more question after a slow one. It leaves out the rows that will be sent, so a site that is being caught up does not pay for them twice. No message changes.

**Not covered.** Several disks of one site that are lost, and caught up, one after another within the two questions.
