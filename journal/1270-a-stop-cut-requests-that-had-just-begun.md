# A stop cut requests that had just begun

**How it showed.** An outside tester used 4,000 kept connections in turn, for 150 writes a second, and stopped the server. In two runs, 7 and 4 requests got no answer, some 30 to 70 ms after they were sent. With 300 connections none failed.

**Cause.** While any client sends, no idle connection is closed, and each request uses up only one. So requests still arrived when the 20 s were over, and then every connection was closed, also those whose request had just begun.

**Fix.** After 20 s the idle connections are closed, so no more requests begin. A request that has begun has 20 s of its own. An idle connection is read once more just before its close, since to close thousands takes a while.

**Test.** `DrainTest.aRequestThatBeganJustBeforeTheDeadline…` and `…soIsOneThatArrivedAfterTheLastPoll`, which failed without the fix.

**Cost.** A stop can take 40 s after its notice, and not 20, if a request that began late never ends.

**Still open.** A request that is sent after its connection was closed, and before its client has seen that, gets no answer. It is never read, so it has no effect. HTTP/1.1 gives a server no way to warn an idle client, so only a stop with no bound could avoid it.
The tester's run, now the case `by-hand/a-stop-among-kept-connections`, was played once with the fix, and one request still failed: it was sent in the instant of the closes, and met an end of stream 36 ms later. That fits this race, and was not proved to be it.
The case and `DrainTest.aRequestThatCrossesTheClose…` are expected to fail.
