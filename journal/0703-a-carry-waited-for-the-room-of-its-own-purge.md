# A carry waited for the room that its own purge would make

**How it showed.** A table was being resharded within a ring, and the ring ran out of room for moves. The move was cancelled, and rested at `dropped` for good with both copies on the disks. 555dafc purged the mirror.

**Cause.** One failed write had reached the mirror alone. The carry before the purge asked for room to write it.

**Fix.** A carry within one ring does not ask for room. Its target lacks only single writes, unless nodes have lost their rows, and those nodes then have the room.

**Test.** The story `a-cancel-makes-room-on-its-own-ring` fails without the fix.
