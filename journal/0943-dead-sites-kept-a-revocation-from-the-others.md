# Dead sites kept a revocation from the others

**How it showed.** By reading, for exception X24. Two of four sites are dead and not retired. The third is cut off for longer than the catalog's hints last, and meanwhile a token is revoked in the fourth.
After that cut had healed, the third went on admitting the token for as long as the two were dead. Nor did it learn of new tokens.

**Cause.** Only settling brought a lost line to another site, and it needs most of all replicas. Until [0880](0880-a-dead-site-stopped-every-full-repair.md) it needed every site, so one dead site did the same.

**Fix.** While most are out of reach, one mover of each site writes its site's tokens again every 30 s, as they are (`Tokens.resend`). Each write goes to all sites that can be reached. An old line cannot undo a revocation, whose stamp is greater.

**Test.** `TokensTest.twoDeadSitesKeepNeitherARevocationNorANewTokenFromTheOthers`. **Cost.** A write for each token twice a minute, during such a cut.

## The rest of X24

**A site that is cut off cannot hear of a revocation, and no fix is possible** while it goes on serving. Take two runs with the same cut, and a revocation on the far side in only one. The site receives the same in both, so it answers alike.
To refuse in both is to stop serving in a cut, which Decant promises not to do. So the revocation's answer says `"everywhere": false`, the site takes a revocation of its own, and a token can be given an expiry.

**One table's audit record** no longer rests on hints: [0627](0627-the-audit-record-missed-actions.md). An entry that a site has missed reaches it once every site is back or retired. Until then the site that took the call has it.
