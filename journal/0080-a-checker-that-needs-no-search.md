# A history checker that needs no search

**Problem.** The promises must be checked from outside, over millions of requests, on one machine or on a hundred, by something that
shares no code with what it checks. P2 and P4 hold within a site only, so this is not linearizability.

| option | for | against |
| --- | --- | --- |
| a general checker (Knossos, Porcupine), a site at a time (not built) | known and trusted | it searches for an order, and every unanswered write stays open for ever, which a fault test makes thousands of. Other sites' writes would all be such |
| checking each answer as it comes, against a map of the last write (not built) | no record to keep | cannot be run again after a fix to the checker, and leaves no evidence |
| **floors** (chosen) | the API gives every write a version, so the order is known and one sort a key is all it costs | trusts versions for the order. So it checks them too: one version a write, and above all that the site knew |

For each key and site the checker keeps the greatest version acknowledged and the greatest read. An operation is held to the floors
as they stood when it began.

**Documents prove themselves.** A review is a function of its table, key and write id, and holds that id. A reader makes it again and
compares bytes, so the record holds no documents (about 80 bytes a request), and a machine can check another's writes unseen.

**The 404 is the hard part.** It has no version. It is given the least that a delete could explain, so that "deleted, then back again" is
still caught. But an unanswered delete may have any version, and would excuse every later loss of its key. Hence only one key in eight is
ever deleted, and on the other seven any 404 after a write is a violation.

**Clocks.** Two machines' clocks are never compared. Each record is checked on its own clock, and between records only by rules that need
none. To test P1 on many machines, each load generator reads its own writes back in every site.

**The load is open-loop, from a thread that parks.** An event loop's timers round to a millisecond, which would be added to every latency
and flatter any ratio of two p99s. The generator never sends a request twice, so no failure is hidden; it tries another server only when
it cannot connect.
