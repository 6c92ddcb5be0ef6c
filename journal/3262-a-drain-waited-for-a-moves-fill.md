# A drain waited for a move's fill

**Found by** the full form of `a-storm-of-joins` ([3041](3041-storms-that-reached-no-verdict.md)): a drain was not over after 400 s. Its logs show three things.

| what showed | cause | fix | test, in `SlowJoinsTest` |
| --- | --- | --- | --- |
| One folder stayed for three minutes after its successor voted | It had pieces of a fill, and [waited for that to end](2220-the-tail-of-failing-seeds.md). A change of replicas also has the fill repeated. A paused move would have held the drain for good | It goes once a voter shows each of those rows, as an unfilled shard can now answer. It gives them none, which would be logged and reach feeds | `aDrainDoesNotWaitForAFillWhosePiecesTheOthersHave` |
| A copy of 39 MB took two minutes | Each page of 240 kB cost a round trip between two nodes that were frozen in turn, and a turn behind moves' pieces of 8 MB | A page grows with the time that the last took, up to 16 times | `aCopyWhosePagesAreSlowTakesFewOfThem` |
| "no answer within 5000 ms" for four minutes | A join shows the failure of its *last* attempt for as long as the next runs. Servers and movers met such timeouts only about once a minute | After 30 s it says that it is taking what the others have | `aLongJoinStopsBlamingANeighbourThatAnswersAgain` |

Each test failed without its fix. `butKeepsTheLastCopyOfAPiece` pins what still waits.

**A wrong guess** was that the last two fixes would do. The full storm, with its limits and seed as they were:

| code | cores | the drain | verdict | in all |
| --- | --- | --- | --- | --- |
| before | three, beside builds | 210 s | ok | 470 s |
| the last two fixes | two, beside the simulator | **about 415 s** | FAIL | 776 s |
| all three | two, beside unit tests | 221 s | ok | 467 s |

The times include a build. In the second run every other folder had gone after about 230 s, and the last waited for a fill. Timing differs between runs: the third drained another node.

**Not explained.** Why that one join took four minutes. In the second run no step of a join took over 20 s.

**Cost.** A replaced replica reads its pieces once more, and one row a second while some row is lacking. Those reads make a voter that has missed the fill copy it at once. A slow copy's pages reach 4 MB. No call is new, and beside nodes of 0.6.0 a drain waits as before.

**Still open.** The full `a-storm-of-power-cuts` failed again on crowded cores, in 571 s. A feed lacked 6 changes after its 120 s, and said `caughtUp` 2 s later.

**The storms' operator** now repeats `add-node` and `add-site` only if a fault has taken what the command needs: a server with its catalog, within a minute of a fault, or the new node itself. The second run met the latter. No run met the former, or added a site.
