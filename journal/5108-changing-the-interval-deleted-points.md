# Changing the interval deleted points

**Found by** a review and an outside test. `backup schedule hourly --bucket main --every 30m` set a `keep` of a year back to 35 days without a question, and the next pruning deleted the older points.

**Cause.** The command and the call had defaults for what was left out, and replaced the whole schedule.

**Fix.** What is left out stays. A schedule that takes the name of an ended one also keeps that one's longer `keep`, since it will prune its points. The command asks before it shortens `keep`, and says how many points would go. The Java client fills the gaps too, for servers of 0.7.0.

**Cost.** A script that shortens `keep` needs `--yes`, and one that widens a backup must give an empty prefix.

**Tests.** `LateTriesTest.aScheduleKeepsWhatIsLeftOut…` and `DecantClientTest.aScheduleKeepsWhatIsLeftOut…` fail without it. `BucketBackupIT` has the question.
