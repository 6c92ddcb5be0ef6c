# Waiting readers of feeds ended a server

**Found by** an outside test. A hundred feeds each had a waiting consumer, the catalog stalled for 4 s, and four documents of 1 MB were written. The server ran out of memory.

**Cause.** Eight turns bound the calls that gather changes. But a call gave its turn back, and then waited for the catalog with its page, which nothing counted until it was sent.

**Fix.** A call takes room for its page before its turn ends, and gets 429 if there is none. The changes come again, as they were not acknowledged.

**Cost.** A page counts for a little longer.

**Tests.** `FeedsTest.aPageWithoutRoomIsRefused…`, and the case `by-hand/waiting-feed-readers-end-a-server`.
