# A promotion waited five seconds for each full replica

**Found by** the simulator ([3291](3291-a-full-old-copy-after-the-promotion.md)).

**Cause.** The replica that does a move's last carry first waits until its streams have brought all that its quorum has. A full one refuses those rows, so that wait timed out.

**Fix.** A full replica asks for what it lacks, which fails at once if that is a row. The mover then turns to the next replica without a rest.

**Cost.** Work that fails for a full destination is tried at up to three replicas, in place of one.

**Test.** `a-full-primary-is-read-amid-a-move` has its old workload again. It failed on 8 of 20 seeds with the old wait, and now on none.
