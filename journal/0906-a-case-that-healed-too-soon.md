# A case that healed too soon

**How it showed.** Case `emptied-node-hears-a-retired-site` ended UNSURE once: the retired site heard of its retirement, and rightly stopped.

**Cause.** The case was wrong. The link holds what is sent during a cut for 30 s, and the case waited 20 s, counting on its other steps for the rest. In that run's logs the retired site stopped 28.5 s after the fence, on a notice that the link had held.

**Fix.** It pauses the last node that could send anything, and then waits 40 s. It also deletes the emptied node's note of [0905](0905-a-ring-that-lost-every-marker.md), which would spare it the inquiry. What it demands is unchanged.

**Cost.** 20 s more.
