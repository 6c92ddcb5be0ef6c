# A note of fences was believed too late, and too readily

**How it showed.** By reading [0905](0905-a-ring-that-lost-every-marker.md), and then in `FenceGapsTest`. Neither was seen on a cluster.

- A node answers its peers while it starts, and added its noted fences only afterwards. A peer that asked in between heard of none, could end its inquiry, and was then open to the retired site.
- A machine from another cluster with the same names of sites, whose disk was emptied but not its `run.dir`, fenced a site that was not retired. A fence spreads, and cannot be undone.
  So did a founding node of a new cluster that died before it had deleted the old note.

**Cause.** Only the timer read the note, and the note did not say whose it was.

**Fix.** Every answer adds the noted fences first. The note begins with a digest of the node's name and secret, and counts only if it fits one of the node's secrets. A founding node empties it before it touches its disk.

**Tests.** `itDoesSoBeforeItFirstAnswers` and `theNoteOfAnotherClusterOrNodeFencesNobody`. None kills a founding node.

**Cost.** The note has one more line. A node that was down through a whole rotation of the secret has no note.
