# Two leads that were no bugs

Both are from [3416](3416-costs-runs-and-leads.md).

**`feed read` does not exit with 3 after an ack that went unanswered.** The client turns a refusal after such a try into "unanswered". `ExitCodesTest.norIsItRefusedAfterAnAckThatMayHaveCounted` shows it, and passed with no change.

**A `DELETE` with the body `{}` gets 200 on purpose.** `UnsupportedInputCheck` refuses what a call would ignore. It takes `{}` and `null` for no body, on every call, as they have no field to ignore. Any other body gets 400, and the contract asks for no refusal.
