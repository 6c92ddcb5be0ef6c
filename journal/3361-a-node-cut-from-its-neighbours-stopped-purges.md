# A node that was cut from its neighbours stopped purges

An outside test cut one node from the other two, while movers still reached it. Moves stood at `dropped` for as long as that lasted.

## Cause and fix

A purge left out replicas that were silent, but needed every one that answered to succeed, and this one could not carry to a quorum.
Carries from old copies had the same mistake, which a story showed as a repair that never ended after a retirement. So had reopenings.

All three now use `Replicas.atEachAnswering`, in which a replica that fails counts as one that is away. A purge needs one that succeeds.
The others need a voting quorum if any has failed, so that a passing failure beside a dead node does not leave out an acknowledged row.
A replica still deletes nothing before it has carried, and `GroupTidier` purges it later, since every inventory lists a sealed shard.

## Cost

A step still waits until the cut node's calls time out, once for every 16 shards. `purged` may come before that node has freed its space.

## Read, and left

Neither of these was reproduced, and each needs a second fault.

- `atReader` turns away from a replica that has failed, but in a collection it first prefers those whose terms the baseline names.
  If only the cut node has kept its term, it would be asked again and again. Ranking failures first would let any passing failure send
  the work to a replica that the baseline does not speak for.
- The copying of a lost shard and the levelling of a reopened one use the first quorum that answers, which may include the cut node.

## Tests

In `CutFromNeighboursTest`, the first move and the repair failed without the fix. No test has a reopening with a replica that fails.
