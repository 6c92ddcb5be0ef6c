# Single rows starved beside an import

**How it showed.** The long `backlog` failed: the cut's writes were read back 64 s after healing, of 60. Two more runs took 58 and 54 s. All were on one machine that other work overloaded. [0495](0495-the-last-check-again.md) had 7 s, on a machine of its own.

**Cause.** No log had a gap, and no full repair was needed. We timed every push in the run of 54 s. The site that had been cut off needed 49 s for its first four, none of which failed, and the others about 15 for theirs.
It had some 4,000 shards with a row or two, each a write to each of three sites, and each write took a turn in the node's budget. Turns go round whatever they cost, and the same nodes were paying for an import's rows in large pieces. That the pushes waited there is read from the code, and borne out by the fix.
555dafc has the same code, and we did not run it on this machine. So we cannot say that a later change is to blame.

**Fix.** A turn of `PacedWrites` pays in advance for 16 rows and 32 KiB, and small writes share it. Nothing is sent that was not paid for, and what a push asks, sends and waits for is as before.

**Test.** `PacedWritesTest.singleRowsOfManyTablesShareTheirTurns` fails without it. With 32 rows to a turn, the long `backlog` read back in 28 s, and those four pushes took 23.
But 32 is a burst, and failed `theRepairAfterACutBeginsWithNoBurst` on a busy machine. **The scenario was not run with 16**, nor was `rush` run again.

**Cost.** A push that sends anything pays up to 1 ms too much. A hold lets up to 16 more rows of each push leave.

**Seen, and left.** If a round's first push fails just before a cut heals, the stand-in of [0586](0586-a-dead-site-kept-the-others-apart.md) gets a turn, and may spend it on an import. That held one site's last keys back for 13 s.
