# Rows arrived after the fence

**How it showed.** Case `pull-outlasts-a-retirement`. An emptied node was pulling from a site whose node paused in the middle of the stream. That site was retired, and the node woke.
All the documents that were asked for, which only the retired site had, then arrived. Moves count on nothing arriving once every site has written FENCED.
In a unit test, a write that had passed the filter was stored after the node had confirmed the fence.

**Cause.** The fence was a filter on messages, and a node confirmed it as soon as that was in force. What had passed it could stand still for any time before it was stored, and a stream has connections of its own, which it never sees.
By the code, a pull that had not begun to stream would have waited out its whole deadline, which is hours on a large node, since the filter drops its answers.

**Fix.** Whatever stores another site's rows goes through `Arrivals`: a single write, a batch of them, and a catch-up's pull. It is noted first, and then checked against the fence.
A node confirms a fence, to the mover or to a neighbour, only once all that is noted from those sites has ended. A pull looks ten times a second whether its peer is retired, and then aborts its streams.

To let the pull finish was rejected. It may take hours, or never end, and the retirement would wait for it.

**Tests.** The case, in `lab/src/test/cases`, and `FenceKeeperTest`, on the real path of writes. All fail without the fix.

**Cost.** An entry in a set for each batch of writes from another site. A damaged node whose source is retired in mid-pull opens without those rows, as one that starts a moment later always did.

**Not covered.** A settling that has read a retired site's row before the fence may write it to other replicas after it. That is a write of a site that remains, and moves take it like any other that comes late.
