# A guest's feed passed over a lost log

**Found by** an outside test of [3325](3325-a-feed-passed-over-a-lost-log.md). A table that was stored in one of two sites moved off its ring, which then lost its disks. That site's feed got 410. The other's said `caughtUp`, and never reported the documents.

**Cause.** A guest's mover recorded only a departure. While a group exists, a feed looks at those only if the group has less than `LeftLogs` says.

**Fix.** A guest records both, if one site alone holds the group. The simulator's `FeedExpiry` takes the loss of a host's disks as a cause of a 410, as it does the loss of the site's own.

**Cost,** not measured. At `mirroring`, such a guest makes three rounds of calls to each source group in the other site, where it made one.

**Tried and undone.** Recording it for every guest needs no rule. But if the host is retired and the next one lags, the group has less than the record. A feed then got 410 in a story in which it gets every change today.

**What is left.** Several other sites hold the group, and all that are not retired lose its logs. A record of only what each of them has would narrow that. It was not built. Moves of earlier releases left no record either.

**Tests,** in `GuestFeedsTest`. `itLearnsThatTheLogIsLost` is the story that failed before. `itOutlastsAHostWhoseSuccessorLags` guards against the undone fix. `itLearnsThatTheLastOfTwoSitesHasLostTheLog` is expected to fail.
