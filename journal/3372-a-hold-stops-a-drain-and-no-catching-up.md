# A hold stops a drain, and no catching up

An outside test saw an emptied node stay unready at "copied 0 MB" in a hold that began amid a drain. **Refuted** as a stall of catching up.

On four real nodes, one was drained, and a hold began while the others copied. All three then said "copied 0 MB", before any was emptied. One of them was emptied: its eight own replicas were cloned and had joined a second after its start. Only the drain's copies waited, whose groups had three voters. The drained node, emptied in another run, was ready within the hold.

A hold is to stop that copying, and a node is ready only while all its replicas vote. `Clone.choosePace` ends the wait once a seat does not vote: the other two nodes became ready after the kill. Nothing was changed, though "catching up" is a misleading word for such a copy.
