# A wrong clock prolonged a token

An outside test used a token for 3 s after 15 s, as its issuer's clock had been an hour ahead, or the checking server's was behind. K28 was the converse: storage clocks that were far ahead hid a token's line, and after two days forgot it.

**Cause.** `Tokens` went by one server's clock, and gave the line an end by the nodes' clocks.

**Fix.** It goes by the median that versions use, which its own reads bring. Lines have no end. One that expired 30 days ago, by the median and by the server's own clock, is not listed, and is packed with the revoked ones once there are 2,048. The site's count was no choice: it stands still without movers, which would prolong every token.

**Cost.** Up to 2,048 dead lines are read with the others. Lines of earlier releases keep their ends.

**Open.** Two wrong clocks outvote the right one, as does a catalog's only replica. While they are ahead a token is refused early, and one that is issued then lasts too long. While they are behind it lasts too long. `TokensTest.aTokenWorksWhileAllStorageClocksAreAhead` is expected to fail.

**Tests.** `TokensTest`, and the case `a-wrong-clock-prolongs-a-token`.
