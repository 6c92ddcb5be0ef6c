# A repeated batch got its own write

**Found by** an outside test.

**How it showed.** A reserved batch got a key and then wrote it. Sent again, its get showed that write. A "take" was told that the key was empty.

**The cause.** The get was refused only for a row above the next plain write, and not for that write itself, or for any patch or conditional write.

**The fix.** It gets `412 reservation-overtaken` if the row has a stamp at or above the next write's reservation, unless the row is just as the batch's last write left it. That costs nothing, but a get before a patch is now also refused if another client has written since the reservation.

**The tests** are in `DocumentCases`, and the case `every-call-on-record` holds every batch to it.
