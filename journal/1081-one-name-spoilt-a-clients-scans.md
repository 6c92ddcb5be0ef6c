# One document's name spoilt a client's scans

**How it showed.** An outside tester of the clients found it, in the case `one-document-spoils-scans`. The server takes `{"\ud800":1}`, though `docs/security.md` said otherwise. In an application with the Java client, every scan of that table then threw, and so did a batch that got the key, after its writes were done.

**Cause.** The Jackson that the client's pom names refuses half a surrogate pair in a name. The servers and the command have an older one, which does not.

**Fix.** The client spells out such escapes before Jackson sees them, so it depends on no version of it. Parsing text in place of bytes was tried first, and failed alike.

**Test.** `DecantClientTest.halfASurrogatePairInANameSpoilsNoScan`, which failed before.

**Cost.** One more copy of each answer, and a search of it. It was not measured.
