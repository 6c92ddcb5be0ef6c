# A deletion that retained nothing

**The problem.** [1350](1350-a-racing-deletion-ended-a-retention.md) admitted that a deletion whose server stalls until a rival has expired gets `202`, and retains nothing. Three stories reproduced it.

**A wrong guess.** A look after the write seemed enough. It is not: another site may have written the rival's expiry, which this one has yet to hear of. The story `a-deletion-crosses-its-rivals-expiry` has that.

**Fix.** A deletion races an expiry as a cancel does. The server writes and then looks, and acknowledges only if its site knows of no expiry. A mover writes the expiry and then looks, and does not confirm it while another deletion is owed its retention.
The table stays readable until then. A deletion that sees an expiry gets `503`, and `404` once that is final. A repeat of its key gets the same.

**Tests.** That story, `a-lower-deletion-crosses-its-rivals-expiry` and `a-deletion-stalls-until-its-rival-has-purged`.

**Cost.** One more local read for a deletion that retains.
