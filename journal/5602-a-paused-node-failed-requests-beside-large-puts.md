# One paused node failed requests beside large puts

**Found by** an outside test. 24 clients put documents of 1 MB, and one of three nodes was paused. In 15 s, 84 of those puts got 503, and so did 10 small requests of another table.

**Cause.** A caller's connections share one budget for unsent calls, and each could hold four times what was free. The paused node's took four fifths. That left each healthy one about six documents, while the server had let in 32 MiB of them.

**Fix.** A connection may hold half of the budget. When all of it is held, the connection that has been silent for 250 ms gives up its oldest unsent calls, or else the fullest does. Its replica gets those writes from the log. And a server now begins only as many large writes as the healthy connections can hold: the others wait, and then get 429 before anything is sent (journal 5601).

Only favouring connections that answer would not do, as a node that answers slowly piles up calls just the same.

**Cost.** One connection holds at most half of the budget, and not four fifths. In the same 15 s, 1,438 large puts passed and none failed, against 1,157 before.

**Tests.** `CallsTest.nodesThatReadNothingLeaveTheRoomToThoseThatAnswer`, and the case `by-hand/a-paused-node-fails-requests-beside-large-puts`.
