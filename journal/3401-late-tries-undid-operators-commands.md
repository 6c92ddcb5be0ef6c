# Late tries undid operators' commands

**Found by** an outside test. One server was paused. Each command's first try waited there, its second succeeded elsewhere, and then the opposite command succeeded. On waking, the server removed a placement that had been added again, lifted a pause, and brought back a limit, a placement and a revoked name's token.

**Cause.** Only writes and feeds asked whether their client was still there.

**Fix.** Every operator's action asks, in the one place that puts it on record, after the record and the token's last check. The record shows it as 503.

**What stays.** A server that freezes within the action itself, or a proxy that passes no close on, still makes a late try. Such a call got no answer, and may take effect at any time. Calls on tables, moves and cancels have guards for that. These have none, and the OpenAPI file says so.

**Cost.** One look at the socket for each action. A program that half-closes while it waits now gets 503.

**Test.** `StrangersAndTokensTest.anOperatorsCallIsDroppedIfItsClientHungUpWhileTheServerStoodStill`, which failed before.
