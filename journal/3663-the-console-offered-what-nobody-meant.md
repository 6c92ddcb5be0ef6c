# The console offered what nobody meant

**Found by** an outside test.

**Cause.** The cancel of a cancel is taken and does nothing, and the console offered it as "Roll back". And for a table on a closed placement, "Start a move" showed the first open one as chosen.

**Fix.** A move whose source is its target has no such button. If the table's placement is not on offer, the form asks for one.

**Cost.** A cancel that has stayed on a copy whose sites are all retired can be undone only with the command or the API.

**Tests.** `ConsoleIT.aStartWhoseAnswerWasLost…` and `noPlacementIsChosen…`, which both failed before.
