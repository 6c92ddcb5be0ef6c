# Bursts below a rate got 429

**Found by** an outside test of [3234](3234-each-server-allowed-a-whole-rate.md), which had caused it. A token with a rate of 100 sent 80 calls every three seconds, to three servers in turn. Of those, 5 to 13% got 429.

**Cause.** A server saved up only a second of its part, and split the rate with servers that were idle again.

**Fix.** A server saves up a second of the whole rate, as 0.5.0 did. Only the refill goes by parts and claims.

**Cost.** A flood's first burst gets a second's worth on each server that it reaches. 0.5.0 gave it that for about ten seconds. Refusing a client within its rate is worse.

**Tests.** `TokenSharesTest.burstsBelowTheRateAreServedOnOneServerAfterAnother` failed before. Two tests have the bounds of 0.5.0 again. **The two floods of 3234 are laxer by that burst,** 2,000 calls on 20 servers. The test that is expected to fail shows it.
