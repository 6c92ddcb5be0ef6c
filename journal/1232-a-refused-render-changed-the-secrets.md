# A refused render changed the secrets

**How it showed.** An outside tester saw it ([1142](1142-the-stock-recipe-skipped-a-newer-keyspace.md)). A render that was refused had already replaced the first token, and with `firstToken: true` had taken the mark of its revocation away.

**Cause.** The secrets were written before the topology was compared with the last one.

**Fix.** The comparison comes first. The token is replaced only after the other secrets have been read, since one that is cut short is refused too. The mark is taken away last, when every host's files are written.

**Test.** `FirstTokenTest.aRenderThatIsRefusedChangesNothing`, for each of the three refusals. It failed without the fix.

**Cost.** None.
