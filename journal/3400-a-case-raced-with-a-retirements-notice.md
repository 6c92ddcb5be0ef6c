# A case raced with a retirement's notice

**Found by** CI. `upgrade-retires-a-site-in-a-cut` asked the cut-off site for a deletion just after its retirement, and got "site us-west is retired" for two minutes.

**Cause.** The test was wrong. Since [3007](3007-a-site-that-an-upgrade-retired-served-on.md) the command itself tells the site to stop, and a local cluster's cut does not hold for commands. With the deletion repeated once a second, five were taken and the rest refused, all before the healing. So the case had five seconds for two requests, and the refusal was what the product promises.

**Fix.** A deletion that must be acknowledged now comes before the retirement, under a key of its own. The one after it stays, and may be refused. Neither may reach the other site.
