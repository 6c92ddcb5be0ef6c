# A batch's first op overruled its second

**Found by** an outside test, in two forms. Both ops of a reserved batch got 200, and the key ended as the first had left it.

**The causes.** A round builds on the root that it finds, and a plain write keeps its reservation's version. So another client's put between the reservations and the batch lifted the first op above the second.
And a plain write went ahead after a round's 503, so the round's next try ran after it. Looking for the same mistake showed two more: a get, or a refused condition, met the other client's put, and the batch's next put went below that.

**The fix** is `WriteOrder`. No write follows a round that has no ruling. A ruling, also a refusal, names the version that it met, and a reserved write below that gets `412 reservation-overtaken`. All tries share the ruling, so all refuse alike.
A get has no ruling, and an earlier try may have stored the write, so there it is the get that is refused. A get in a repeated batch can still show what an earlier try wrote, as any read must.

**Not chosen.** Raising the plain write's version would give 200, but a late try could then undo a write that began after its reservation.

**The cost.** A new refusal under contention. The Java client avoids it with two more requests, if a plain write follows a round on one key. A refusal's ruling is 32 bytes or more longer, in the old layout. Those of 0.5.0 name no version, and hold nothing back.

**Tests.** The cases `reserved-batch-out-of-order` (six pairs of ops) and `repeated-batch-out-of-order` failed before. `every-call-on-record` is in CI without its two excuses, and takes the new refusal only from an op with such a neighbour.
