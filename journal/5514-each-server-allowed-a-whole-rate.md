# Each server allowed a token's whole rate

**Found by** a review, and shown by an outside test: during an upgrade from 0.6.0, a rate of 10 let in 40 a second on four servers. It was the same while no counter answered.

**Cause.** A server then went by a counter of its own, with the whole rate.

**Fix.** That counter has the rate divided by the site's servers, which it counts every 15 s while such tokens are in use.

**Cost.** Meanwhile a client that keeps to one server gets early 429s. Servers of 0.6.0 share a whole rate among themselves, so a mixed site allows up to twice the rate.

**Test.** `SitePermitsTest`.
