# A client below its rate got 429 after it changed servers (open)

**Found by** an outside test of [3415](3415-bursts-below-a-rate-got-429.md). A token with a rate of 100 sent 85 calls a second, and went to the next of three servers every three seconds. Of 2,040 calls, 249 got 429.

**Cause.** A claim lasts five seconds, and says nothing of what its server spends. So the new server splits the rate with one that is idle again.

**Not fixed, and nothing was built.** A refill at the whole rate on each server brings back [3234](3234-each-server-allowed-a-whole-rate.md). Shorter claims would lapse amid a flood. Claims that tell what was spent, and when, are left to try ([3534](3534-what-stays-of-feeds-and-rates.md)). The mover's cap lags in the same way.

**Test.** `TokenSharesTest.aSteadyClientBelowItsRateMayChangeServers`, expected to fail.
