# Deadlines go by a count, and patches keep their names

**The count.** No clock may end a document early, so a deadline is a reading of its site's count, which a mover raises by ten after sleeping ten monotonic seconds.
Each step would also lose the time of its two calls, which adds up to many minutes in a month. Counting from a fixed start is wrong: a mover that was paused would jump the count past deadlines that were set meanwhile.
So a mover that goes on from its own last step keeps to its planned times, but always sleeps nine seconds. A deadline has 30 s to spare, for the step under way and a slow write.

**Each try of a put takes its own deadline,** and the later one wins the merge. One that was fixed with the reservation would be early for a reservation that is used an hour later.

**A backup** keeps the deadline with the cluster's id and the seconds that were left. Another cluster's count has nothing to do with it, and would delete the document at once or years late, so there it gets those seconds again.

**Measured** in one site of three nodes, on five cores that other clusters were using too. All documents were due at one moment, and their table was moved before it.
Of 5,000, the first were seen gone 35 s after it, and the last after 41 s. Of 50,000, after 36 s and 65 s, which is about 1,400 a second, and more than the minute that is usual.

**Removed names stay in a patched row** until the next put, so a document whose names keep changing gets 413 once its row has 4 MiB. An outside check met that after some 18,000 names of 200 bytes.
Folding the patches into a new base would drop another site's concurrent patch. Forgetting a removal makes the merge depend on its order. Both are worse than a stated limit.
