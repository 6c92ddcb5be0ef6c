# A first token's revocation was not sent again

**How it showed.** By reading ([0951](0951-attacking-the-gate-and-the-first-token.md)), and then in `FirstTokenRestartsTest.aRevocationThatACutKeptFromASiteIsSentAgain`. A site had missed the revocation and its hint.
While half of the sites were dead nothing brought it there, and a process that started there with old files admitted the token.

**Cause.** What [0943](0943-dead-sites-kept-a-revocation-from-the-others.md) writes again was only the partition `tokens`.

**Fix.** It writes `first-tokens` again too. **Test.** That one, which fails without it. **Cost.** One more write for each process every 30 s, while nothing can be settled.

**What stays.** A catalog that is lost in every site has lost all tables and tokens, and these revocations with them. A process with old files then sees what it saw at the cluster's first start, where it must admit the token.
So no fix is possible, and `aCatalogThatIsLostInEverySite…` is expected to fail.

**No bug.** Files that go from one first token to a second and back revoke both. Each was taken out, and nothing says which step was the mistake. A third lets the operator in: `goingBackToTheFirstRevokesBoth`.
