# A late cancel of a cancel

**How it showed.** Case `late-cancel-undoes-next-move`. A second `move cancel` names the first cancel, and does nothing. A try of it that arrived after the table's next move rolled that back.

**The cause.** A call that does nothing leaves no order, and only orders told a late repeat from a new wish.

**The fix.** The cancel of an order that goes back to its own source never orders anything. Nor does the cancel of any cancel, once a move has been ordered since. Both get `409 already-cancelled`.

**The test.** The story `a-cancel-of-a-cancel-arrives-late`.

**The cost.** None.
